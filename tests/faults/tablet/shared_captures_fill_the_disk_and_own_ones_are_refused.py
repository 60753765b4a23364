"""The other tablets' captures fill a tablet's disk, and it then refuses its own.

A first download, upkeep and files all leave room for captures. The ordinary steps of a sync leave
none. In a region that shares, which is the default, they bring about 500 MB a day at the brief's
rates. Here the tablet has 50 MB free after its first download. It needs the right to mount a tmpfs.

Right: "Sync may be delayed or refused", so the downloads stop while the tablet still has room for a
day's 5,000 captures. CONTROL=1 has the region hold its captures.
"""

import os
import shutil
import subprocess

from bucket import staged, vectors
from rig import BATCH, status_of

RECORDS, SHARED, OWN = 5_000, 80_000, 5_000


def main(rig, _):
    disk, points = rig.dir / "disk", vectors(RECORDS + SHARED + OWN, 384)
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=58m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("r", points[:RECORDS])
        rig.cli("region", "r", "--captures", "hold" if os.environ.get("CONTROL") else "share")
        token = rig.cli("enroll", "t", "--region", "r")
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        others = rig.tablet("others", node.url)
        tablet.sync()
        before = shutil.disk_usage(disk).free >> 20

        for at in range(RECORDS, RECORDS + SHARED, 2_000):
            others.add(points[at : at + 2_000], payload={"kind": "photo", "note": "n" * 40})
            others.sync()
            if status_of(lambda: tablet.sync(60)) != 200:
                break
        tablet.restart()
        after, taken, own = shutil.disk_usage(disk).free >> 20, 0, points[-OWN:]
        while taken < OWN and status_of(lambda: tablet.add(own[taken:][:BATCH])) == 200:
            taken += BATCH
        print(
            f"of {before} MB the syncs left {after}, and the tablet saved {taken} of {OWN} captures"
        )
        return taken < OWN
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


staged(main)
