"""A download that a rollback has called off keeps the tablet's disk full, and captures go on being
refused.

The office overwrites a region with the wrong file, and rolls that back. Meanwhile a tablet with 30
MB free has begun the 50 MB of new records, and has filled its disk with them. Another app's log
takes a little more. After the rollback the tablet gets in step, by a step that it takes in memory.
That doesn't clear the folder of downloads on the disk, and nor does an open. So the tablet goes out
to work and can save no capture. Only a later step that happens to find half a megabyte free ends
that. It needs the right to mount a tmpfs.

Right: once the tablet is in step with the rollback, it has its room back and takes 1,000 captures.
With CONTROL=1 it doesn't sync between the import and the rollback.
"""

import os
import shutil
import subprocess

import numpy as np
from bucket import staged, vectors
from rig import status_of

RECORDS, DIM, FREE, CAPTURES = 100_000, 384, 30_000_000, 1000


def save(tablet, points):
    """Adds captures until one call is refused, and says how many were saved."""
    taken = 0
    while taken < len(points) and status_of(lambda: tablet.add(points[taken:][:10])) == 200:
        taken += 10
    return taken


def main(rig, _):
    (disk := rig.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=220m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("r", vectors(RECORDS, DIM))
        rig.cli("region", "r", "--captures", "hold")
        token = rig.cli("enroll", "t", "--region", "r")
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        good = tablet.sync()["versions"]["r"]
        tablet.settle()
        (disk / "other apps").write_bytes(bytes(shutil.disk_usage(disk).free - FREE))

        np.save(rig.dir / "wrong.npy", vectors(RECORDS, DIM, seed=1))
        rig.cli("import", "--region", "r", rig.dir / "wrong.npy", "--overwrite")
        if not os.environ.get("CONTROL"):
            status_of(lambda: tablet.sync(60))
        tablet.settle()
        log_bytes = min(max(shutil.disk_usage(disk).free - 300_000, 0), 1_000_000)
        (disk / "another app's log").write_bytes(bytes(log_bytes))
        rig.cli("rollback", "--region", "r", good)
        synced = status_of(lambda: tablet.sync(60))
        tablet.restart()
        tablet.settle()

        free, taken = shutil.disk_usage(disk).free, save(tablet, vectors(CAPTURES, DIM, seed=3))
        print(
            f"the sync after the rollback got {synced}, and left {free / 1e6:.1f} of "
            f"{FREE / 1e6:.0f} MB free; "
            f"the tablet then saved {taken} of {CAPTURES} captures"
        )
        return taken < CAPTURES
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


staged(main)
