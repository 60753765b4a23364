"""`cellsync import` of 2 MB starts again every 120 s on a sound link of 100 kbit/s.

A body counts as moving only until the sockets' buffers have taken it. Through a tunnel or proxy
nearby, they take megabytes at once, and the rest of the crossing passes for silence.

Right: the import ends before 2.2 times the file's bytes have crossed the link. With CONTROL=1 the
link has 200 kbit/s. It takes minutes, so it is one to run by hand.
"""

import os
import subprocess
import time

import numpy as np
from bucket import staged, vectors
from link import UP, Link
from rig import binary


def main(rig, _):
    link, points = Link(rig.node().port), vectors(1200, 384)
    np.save(rig.dir / "all.npy", points)
    link.bytes_per_s = 25_000 if os.environ.get("CONTROL") else 12_500
    command = [binary(), "import", "--url", link.url, "--region", "r", rig.dir / "all.npy"]
    with subprocess.Popen(command, env=rig.env) as run:
        while run.poll() is None and link.carried[UP] < 2.2 * points.nbytes:
            time.sleep(1)
        run.kill()
    print(f"status {run.returncode} after {link.carried[UP] / points.nbytes:.1f} times the file")
    return run.returncode != 0


staged(main)
