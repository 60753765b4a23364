"""Two folders of one name write an id, so a conflict is stored, and the id is then deleted. A month
later the store fails one listing, just after the collection has raised the log's floor.

No later collection removes the conflict, as the quiet region's floor is never raised again. So the
deleted id stays in the store in clear text. All nodes are of this release. Needs faketime.

Right: 50 days after the delete, no object has the id. With CONTROL=1 the store fails nothing.
"""

import os
import time

from boots import faketime_library
from bucket import error, node_on, staged, vectors
from rig import status_of

KEY = "erase-this-id"


def main(rig, bucket):
    clock = rig.dir / "clock"
    clock.write_text("+0\n")
    rig.env |= {"LD_PRELOAD": faketime_library(), "FAKETIME_TIMESTAMP_FILE": str(clock)}
    rig.env |= {"FAKETIME_NO_CACHE": "1", "FAKETIME_DISABLE_SHM": "1"}
    node = node_on(rig, "s3://bucket/live")
    node.call("PUT", "/v1/collection", {"dim": 32})
    token = rig.cli("enroll", "t", "--region", "r")
    folders = [rig.tablet_on(name, node.url, token, ["--manual-sync"]) for name in ("one", "two")]
    [tablet.sync(60) for tablet in folders]
    for tablet, vector in zip(folders, vectors(2), strict=True):
        tablet.call("POST", "/v1/add", {"records": [{"key": KEY, "vector": vector}]})
    for tablet in folders:
        tablet.sync(60), tablet.kill()
    assert bucket.names("bucket/live/regions/r/conflicts/")
    node.delete("r", [f"t/{KEY}"])

    def pass_days(days):
        for day in days:
            (rig.dir / "next").write_text(f"+{day * 86400}\n")
            (rig.dir / "next").replace(clock)
            time.sleep(2)
            status_of(lambda: node.call("GET", "/healthz", timeout=5))

    failed = []

    def fail_once(call):
        if "/conflicts" in call.query.get("prefix", "") and not failed:
            failed.append(call)
            return error(403, "AccessDenied")
        return None

    if not os.environ.get("CONTROL"):
        bucket.hook = fail_once
    pass_days([1, 10, 20, 29, 32, 33, 34, 38, 42, 46, 48, 49, 50])
    assert failed or os.environ.get("CONTROL")
    with bucket.lock:
        left = [name for name, data in bucket.objects.items() if KEY.encode() in data]
    print(f"50 days after the delete, and {len(failed)} failed listing, the id is in {left}")
    return bool(left)


staged(main)
