"""On a full disk, syncs with a timeout download the same bytes for ever, and bring no delete.

A step of about 40 KB, with a delete, takes 4 s on the link. The app syncs for 2 s at a time. The
step is staged in memory, and each timeout throws away what has arrived. It needs the right to mount
a tmpfs.

Right: a full tablet takes 85 KB of changes, and whatever a sync has done by its timeout is kept.
With CONTROL=1 a sync may take 20 s.
"""

import contextlib
import os
import subprocess

from bucket import staged, vectors
from link import DOWN, Link
from rig import status_of

TIMEOUT_S = 20 if os.environ.get("CONTROL") else 2


def main(rig, _):
    disk, points = rig.dir / "disk", vectors(900, 16)
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("r", points[:500])
        link, token = Link(node.port), rig.cli("enroll", "t", "--region", "r")
        tablet = rig.tablet_on("disk/t", link.url, token, ["--manual-sync"])
        tablet.sync()
        tablet.settle()
        with contextlib.suppress(OSError), (disk / "photos").open("wb", 0) as file:
            while True:
                file.write(bytes(4096))
        records = [{"id": str(at), "vector": points[at]} for at in range(500, 900)]
        node.change("r", upsert=records, delete=["7"])
        link.bytes_per_s, before, syncs = 10_000, link.carried[DOWN], 0
        while "7" in tablet.ids(points[7]) and syncs < 12:
            status_of(lambda: tablet.sync(TIMEOUT_S))
            syncs += 1
        is_returned, cost = "7" in tablet.ids(points[7]), link.carried[DOWN] - before
        print(f"after {syncs} syncs and {cost} bytes, the deleted record is found: {is_returned}")
        return is_returned
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


staged(main)
