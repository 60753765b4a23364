"""A tablet works in a region that holds its captures. By the manual's steps the office moves it,
acknowledges the feed, and deletes that region. The tablet goes on syncing for two months.

Its folder still has every capture of the deleted region, with its vector and payload, though it can
never search or send one again, and `export --device` writes them all as live. Nothing but a wipe
frees that room, not even a full disk, and each region that it leaves adds up to `keep_captures`
more, which is 360 MB by default. Needs faketime.

Right: by then the captures' log has let go of them. With CONTROL=1 the tablet syncs the deletion
while it is still on its way to the new region, and so hears of it.
"""

import os
import time

from boots import close, faketime_library
from bucket import attempt, node_on, staged, vectors
from rig import status_of

COUNT, DIM = 5000, 384


def main(rig, _):
    clock = rig.dir / "clock"
    clock.write_text("+0\n")
    fast = {"LD_PRELOAD": faketime_library(), "FAKETIME_TIMESTAMP_FILE": str(clock)}
    fast |= {"FAKETIME_NO_CACHE": "1", "FAKETIME_DISABLE_SHM": "1"}
    rig.env |= fast
    node = node_on(rig, rig.dir / "store")
    node.call("PUT", "/v1/collection", {"dim": DIM})
    for region in ("old", "new"):
        rig.cli("region", region, "--captures", "hold")
    tablet = rig.tablet("t", node.url, "old")
    tablet.env |= fast
    tablet.restart()
    tablet.add(vectors(COUNT, DIM))
    tablet.sync(120)

    def logged_bytes():
        return sum(it.stat().st_size for it in (rig.dir / "t/captures").rglob("*.log"))

    before = logged_bytes()
    rig.cli("reassign", "t", "--region", "new")
    if not os.environ.get("CONTROL"):
        tablet.sync(120)
    cursor = rig.cli("export", "--region", "old", "--captures", rig.dir / "feed.parquet")
    rig.cli("ack", "--region", "old", cursor)
    rig.cli("region", "old", "--delete")
    for day in range(0, 61, 5):
        (rig.dir / "next").write_text(f"+{day * 86400}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(1)
        for server in (node, tablet):
            status_of(lambda server=server: server.call("GET", "/healthz", timeout=5))
        tablet.sync(120), tablet.settle()
    close(tablet)
    print(f"the captures' logs had {before} bytes, and 60 days later have {logged_bytes()}")
    print(attempt(rig, "export", "--device", rig.dir / "t", rig.dir / "rescued.jsonl")[1])
    return logged_bytes() > before * 0.75


staged(main)
