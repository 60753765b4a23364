"""On a slow disk, any number of short syncs brings no delete.

Each flush takes 1 s (strace delays it), and the app syncs with a timeout of 1 s, over and over.

Right: whatever a sync has done by its timeout is kept, so forty of them bring one delete. With
CONTROL=1 each sync may take 20 s.
"""

import os
import subprocess
import time

from bucket import staged, vectors
from rig import status_of

TIMEOUT_S = 20 if os.environ.get("CONTROL") else 1


def main(rig, _):
    points = vectors(800, 16)
    node, tablet = rig.pair(points[:500])
    tablet.add(points[500:])
    command = ["strace", "-f", "-o", rig.dir / "trace", "-e", "trace=fsync,fdatasync"]
    command += ["-e", "inject=fsync,fdatasync:delay_enter=1000000", f"-p{tablet.process.pid}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            node.delete("r", ["7"])
            began, syncs = time.monotonic(), 0
            while "7" in tablet.ids(points[7]) and time.monotonic() < began + 40:
                status_of(lambda: tablet.sync(TIMEOUT_S))
                syncs += 1
            is_returned, took = "7" in tablet.ids(points[7]), time.monotonic() - began
        finally:
            tablet.kill()
    print(f"after {syncs} syncs in {took:.0f} s, the deleted record is returned: {is_returned}")
    return is_returned


staged(main)
