"""On a disk with no free inodes, syncs with a timeout download the same bytes for ever.

A step of about 100 KB, with a delete, takes 10 s on the link. The app syncs for 2 s at a time. The
step is now staged in memory, and each timeout throws away what has arrived. It needs the right to
mount a tmpfs.

Right: whatever a sync has done by its timeout is kept, so the delete arrives. With CONTROL=1 the
disk has free inodes.
"""

import contextlib
import itertools
import os
import subprocess

from bucket import staged, vectors
from link import DOWN, Link
from rig import status_of

NAMES = itertools.count()


def take_inodes(disk):
    with contextlib.suppress(OSError):
        while not os.environ.get("CONTROL"):
            (disk / f"thumbnail{next(NAMES)}").touch()


def main(rig, _):
    disk, points = rig.dir / "disk", vectors(1200, 16)
    disk.mkdir()
    options = "size=100m,nr_inodes=300"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("r", points[:500])
        link, token = Link(node.port), rig.cli("enroll", "t", "--region", "r")
        tablet = rig.tablet_on("disk/t", link.url, token, ["--manual-sync"])
        tablet.sync()
        tablet.settle()
        take_inodes(disk)
        status_of(lambda: tablet.add(points[:1]))
        node.delete("r", ["1"])
        tablet.sync(20)
        take_inodes(disk)
        records = [{"id": str(at), "vector": points[at]} for at in range(500, 1200)]
        node.change("r", upsert=records, delete=["7"])
        link.bytes_per_s, before, syncs = 10_000, link.carried[DOWN], 0
        while "7" in tablet.ids(points[7]) and syncs < 12:
            status_of(lambda: tablet.sync(2))
            syncs += 1
        is_returned, cost = "7" in tablet.ids(points[7]), link.carried[DOWN] - before
        print(f"after {syncs} syncs and {cost} bytes, the deleted record is found: {is_returned}")
        return is_returned
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


staged(main)
