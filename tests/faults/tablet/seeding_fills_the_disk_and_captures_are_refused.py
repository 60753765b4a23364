"""A moved tablet is seeded with a bundle that doesn't fit beside its old region, and then refuses
captures.

A sync refuses such a region while there is still room for captures. `seed` goes on until the disk
is full, fails, and keeps what it has installed. No later sync or restart frees that. It needs the
right to mount a tmpfs.

Right: whatever `seed` answers, the tablet still takes two days' captures, as it does if the same
region is offered by a sync (CONTROL=1).
"""

import os
import shutil
import subprocess

from bucket import staged, vectors
from rig import BATCH, status_of

OLD, NEW, CAPTURES = 50_000, 150_000, 10_000


def main(rig, _):
    disk, points = rig.dir / "disk", vectors(OLD + NEW + CAPTURES, 384)
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("old", points[:OLD])
        rig.load("new", points[OLD : OLD + NEW])
        rig.cli("bundle", "--region", "new", rig.dir / "new.bundle")
        token = rig.cli("enroll", "t", "--region", "old")
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        tablet.sync()
        tablet.settle()
        rig.cli("reassign", "t", "--region", "new")
        before = shutil.disk_usage(disk).free >> 20

        if not os.environ.get("CONTROL"):
            body = {"bundle": str(rig.dir / "new.bundle")}
            print("seed:", status_of(lambda: tablet.call("POST", "/v1/seed", body)))
        print("sync:", status_of(lambda: tablet.sync(60)))
        tablet.restart()
        after, taken, captures = shutil.disk_usage(disk).free >> 20, 0, points[OLD + NEW :]
        while taken < CAPTURES and status_of(lambda: tablet.add(captures[taken:][:BATCH])) == 200:
            taken += BATCH
        print(
            f"{before} MB were free and {after} are left: {taken} of {CAPTURES} captures were taken"
        )
        return taken < CAPTURES
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


staged(main)
