"""A tablet with a `first` filter has room for its first records, but not for the rest of the
region. At some sizes of disk its sync doesn't end with 507. It fails and starts again many times a
second, fetching anew each time, until its timeout.

Right: the sync ends early with `DiskFull` or `RegionTooLarge`. CONTROL=1 leaves `first` out. Needs
root, for a tmpfs.
"""

import os
import subprocess

from bucket import staged, vectors
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node, disk = rig.node(), rig.dir / "t"
    disk.mkdir()
    node.call("PUT", "/v1/collection", {"dim": 16, "metric": "cosine"})
    rows = enumerate(vectors(3000, 16))
    node.change(
        "r",
        upsert=[
            {"id": str(i), "vector": v, "payload": {"g": i % 20, "w": "x" * 100}} for i, v in rows
        ],
    )
    token = rig.cli("enroll", "t", "--region", "r", *([] if CONTROL else ["--first", '{"g": 1}']))
    for kilobytes in range(1200, 2500, 20):
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={kilobytes}k", "tmpfs", disk], check=True
        )
        try:
            tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
            answer, status = status_of(lambda: tablet.sync(25)), tablet.status()
            tablet.kill()
        finally:
            subprocess.run(["umount", "-l", disk])
        if answer == 504:
            moved = status["sent_bytes"] + status["received_bytes"]
            print(
                f"a disk of {kilobytes} KB: the sync ran for all its 25 s, and moved {moved} bytes "
                f"for {status['count']} records"
            )
            return 1
    print("each sync ended by itself")
    return None


staged(main)
