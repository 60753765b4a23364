"""`cellsync import` goes back to a frozen node, though its second URL is sound.

The node freezes while twelve parts are under way. All twelve time out together, and each moves the
client's shared turn on by one. With 2, 3, 4 or 6 URLs that is the frozen node's turn again.

Right: the import goes on at the other node after one timeout of 120 s. With CONTROL=1 the sound
node's URL is given four times, which makes five. It takes up to four minutes.
"""

import os
import subprocess
import time

import numpy as np
from bucket import staged, vectors
from link import Link
from rig import binary

WAIT_S = float(os.environ.get("WAIT_S", "200"))


def main(rig, _):
    nodes = rig.node(), rig.node()
    np.save(rig.dir / "all.npy", vectors(66_000, 384))
    first, second = (Link(node.port) for node in nodes)
    first.bytes_per_s = 2e6
    urls = ",".join([first.url] + [second.url] * (4 if os.environ.get("CONTROL") else 1))
    command = [binary(), "import", "--url", urls, "--region", "r", rig.dir / "all.npy"]
    with subprocess.Popen(command, env=rig.env) as run:
        while first.carried[0] < 10e6:
            assert run.poll() is None
            time.sleep(0.1)
        nodes[0].pause()
        start = time.monotonic()
        while second.carried[0] < 1e6 and time.monotonic() < start + WAIT_S:
            time.sleep(0.1)
        run.kill()
    print(f"after {time.monotonic() - start:.0f} s, the sound node has got {second.carried[0]} B")
    return second.carried[0] < 1e6


staged(main)
