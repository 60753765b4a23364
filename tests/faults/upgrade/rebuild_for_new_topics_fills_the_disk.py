"""A tablet with 280,000 records has 9 MB free. The region gains 20,000 records on new topics, which
fit, and which call for a rebuild of the leaves, which doesn't. The rebuild fills the disk and keeps
it full, so adds are refused. No upgrade is involved.

Right: adds go on. CONTROL=1 has the new records be on the old topics. Needs root, for a tmpfs.
"""

import os
import shutil
import subprocess
import time

import numpy as np
from bucket import staged, vectors
from rig import status_of, unit

CONTROL = bool(os.environ.get("CONTROL"))


def around(topics, count, seed):
    return unit(
        topics[np.random.default_rng(seed).integers(len(topics), size=count)]
        + 0.7 * vectors(count, 64, seed)
    )


def main(rig, _):
    disk = rig.dir / "t"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", disk], check=True)
    try:
        node, tablet = rig.pair(around(vectors(800, 64), 280_000, 2))
        tablet.add(vectors(1, 64))
        tablet.settle()
        time.sleep(2)
        with (disk / "other-app").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - (9 << 20))
        node.upsert(
            "r",
            [f"n{i}" for i in range(20_000)],
            around(vectors(800, 64) if CONTROL else vectors(5000, 64, 7), 20_000, 3),
        )
        status_of(tablet.sync)
        time.sleep(30)
        refused = 0
        for number in range(20):
            refused += status_of(lambda: tablet.add(vectors(1, 64, number))) != 200
            time.sleep(0.25)
        print(
            f"{tablet.status()['count']} records; {refused} of 20 adds were refused, and "
            f"{shutil.disk_usage(disk).free >> 10} KB are free"
        )
        return refused > 0
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "-l", disk])


staged(main)
