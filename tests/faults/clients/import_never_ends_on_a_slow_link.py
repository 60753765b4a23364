"""`cellsync import` of 100 MB gets nowhere on a sound link of 4 Mbit/s.

It sends twelve parts of 8 MiB at once, and gives each request 120 s in all, whether or not its
bytes are moving. Under about 6.7 Mbit/s all twelve are broken off, and start again from nothing.

Right: the import ends before twice the file's bytes have crossed the link. With CONTROL=1 the link
has 16 Mbit/s. It takes seven minutes, so it is one to run by hand.
"""

import os
import subprocess
import time

import numpy as np
from bucket import staged, vectors
from link import Link
from rig import binary


def main(rig, _):
    node, points = rig.node(), vectors(66_000, 384)
    np.save(rig.dir / "all.npy", points)
    link = Link(node.port)
    link.bytes_per_s = 2e6 if os.environ.get("CONTROL") else 5e5
    command = [binary(), "import", "--url", link.url, "--region", "r", rig.dir / "all.npy"]
    with subprocess.Popen(command, env=rig.env) as run:
        while run.poll() is None and link.carried[0] < 2 * points.nbytes:
            time.sleep(1)
        run.kill()
    stored = sum(path.stat().st_size for path in (rig.dir / "store").rglob("*") if path.is_file())
    print(f"{link.carried[0] / 1e6:.0f} MB were sent, and the store has {stored / 1e6:.0f} MB")
    return run.returncode != 0


staged(main)
