"""An import is killed after the cloud's answer has come, and before it has said so. It has removed
the note of its request by then, so the same command gets 409 for overwriting its own records.
A full pipe on its output holds it at that point.

Right: the second run reports the import as done. CONTROL=1 kills it before it reaches the node.
"""

import contextlib
import os
import subprocess
import time

import numpy as np
from bucket import attempt, last_line, staged, vectors
from rig import binary, status_of
from steps import CONTROL


def full_pipe():
    _, end = os.pipe()
    os.set_blocking(end, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(end, b"x" * 4096)
    os.set_blocking(end, True)
    return end


def main(rig, _):
    node, args = rig.node(), ["import", "--region", "r", rig.dir / "poles.npy"]
    np.save(args[-1], vectors(100))
    rig.env["TMPDIR"] = str(rig.dir)
    node.pause(CONTROL)
    first = subprocess.Popen([binary(), *args], env=rig.env, stdout=full_pipe())
    try:
        while not CONTROL and not (
            status_of(lambda: node.call("GET", "/v1/regions/r")) == 200
            and node.call("GET", "/v1/regions/r")["count"]
        ):
            assert first.poll() is None, "the import failed"
            time.sleep(0.1)
        deadline = time.monotonic() + 30
        while any(rig.dir.glob("cellsync-import-*")) and time.monotonic() < deadline:
            time.sleep(0.1)
        assert first.poll() is None, "the import has ended"
    finally:
        first.kill(), first.wait(), node.pause(False)

    code, said = attempt(rig, *args)
    print(f"the second run exits with {code}: {last_line(said)}")
    return code != 0


staged(main)
