"""One page from a gateway, in answer to a read of the bucket, breaks a feed after its retention.

A node looks for a log's next floor by its name. It takes the page for a damaged floor, and counts
that name as used for as long as it runs. Its next collection then skips the name, so other running
nodes never find a floor, and take the collected slots for lost ones. The nodes' clocks are stepped
on by half a day at a time (libfaketime).

Right: the other node gives every feed, and no 500. CONTROL=1 sends no page.
"""

import os
import time

from boots import faketime_library
from bucket import node_on, staged, vectors
from rig import Refused, Server

REGIONS = [f"r{number}" for number in range(10)]
PAGE = 200, b"<html><body>Please log in</body></html>", {"Content-Type": "text/html"}


def outcome(node, *call):
    try:
        Server.call(node, *call, timeout=30)
    except Refused as refusal:
        return str(refusal)
    return "ok"


def main(rig, bucket):
    clock = rig.dir / "clock"
    clock.write_text("+0\n")
    rig.env |= {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    first = node_on(rig, "s3://bucket/cloud", "--retention-days", "1")
    for region in REGIONS:
        for _ in range(20):  # more slots than the other node will keep in memory
            first.upsert(region, ["a"], vectors(1))

    due = {f"bucket/cloud/regions/{region}/floors/{1:016}" for region in REGIONS}

    def gateway(call):
        if call.method == "GET" and call.name in due:
            due.remove(call.name)
            return PAGE
        return None

    if not os.environ.get("CONTROL"):
        bucket.hook = gateway
    for region in REGIONS:
        first.feed(region)
    assert os.environ.get("CONTROL") or not due
    bucket.hook = lambda call: None

    second = node_on(rig, "s3://bucket/cloud", "--retention-days", "1")
    time.sleep(2)
    for region in REGIONS:
        second.feed(region)

    def is_collected(region):
        return f"bucket/cloud/regions/{region}/slots/{1:016}" not in bucket.objects

    for step in range(1, 30):
        (rig.dir / "next").write_text(f"+{step * 43200}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(2)
        if all(map(is_collected, REGIONS)):
            break
    assert all(map(is_collected, REGIONS))
    time.sleep(2)
    floors = [name for name in bucket.names("bucket/cloud/regions/") if "/floors/" in name]
    print("the floors' numbers:", [int(name[-16:]) for name in floors])

    feeds = {outcome(second, "GET", f"/v1/regions/{region}/captures") for region in REGIONS}
    print("the second node's feeds:", *feeds, sep="\n")
    return feeds != {"ok"}


staged(main)
