"""A tablet of 0.2.0 has 280,000 records, and free room for thousands of captures, but less than a
rebuild of its leaves takes. It is upgraded. The background rebuild, which only makes searches
quicker, starts all the same, writes until the disk has no byte left, stops there, and keeps what it
has written. From then on every add is refused with 507, also after a restart. At full size that is
a tablet with under about 220 MB free.

Right: a rebuild that doesn't fit waits, or gives its room back, so that adds go on. CONTROL=1 stays
on 0.2.0. Needs root, for a tmpfs. The folder is too large to freeze, so it needs CELLSYNC_0_2_0_BIN
too, and CELLSYNC_0_4_0_BIN for a node that serves that.
"""

import os
import shutil
import subprocess
import time

import numpy as np
from bucket import staged, vectors
from frozen import start_tablet
from rig import binary, status_of, unit

CONTROL = bool(os.environ.get("CONTROL"))
FREE = 6 << 20


def main(rig, _):
    disk, old = rig.dir / "disk", os.environ["CELLSYNC_0_2_0_BIN"]
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", disk], check=True)
    try:
        random, node = np.random.default_rng(1), rig.node()
        node.kill()
        shutil.rmtree(rig.dir / "store"), shutil.rmtree(rig.dir / "node0")
        node.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]
        node.start()
        rig.load(
            "r",
            unit(
                vectors(800, 64)[random.integers(800, size=280_000)]
                + 0.7 * vectors(280_000, 64, seed=2)
            ),
        )
        token = rig.cli("enroll", "t", "--region", "r")
        tablet = start_tablet(rig, node, old, "t", token, "disk/t")
        tablet.sync()
        tablet.add(vectors(1, 64))
        tablet.settle()
        time.sleep(2)
        tablet.process.terminate()
        tablet.process.wait()
        with (disk / "other-app").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - FREE)

        tablet.args[0], seen = old if CONTROL else binary(), []
        for _ in range(2):
            tablet.start()
            time.sleep(25)
            refused = 0
            for number in range(20):
                refused += status_of(lambda: tablet.add(vectors(1, 64, number))) != 200
                time.sleep(0.25)
            seen.append((refused, shutil.disk_usage(disk).free >> 10))
            tablet.kill()
        print(
            f"{FREE >> 10} KB were free; adds refused of 20, and KB free: {seen[0]}, and after a "
            f"restart {seen[1]}"
        )
        return any(refused for refused, _ in seen)
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "-l", disk])


staged(main)
