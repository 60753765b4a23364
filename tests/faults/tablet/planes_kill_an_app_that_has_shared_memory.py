"""A capped app has 230 MB of shared memory, such as camera buffers, and then opens its tablet.

The tablet counts only private heaps against the cap. So it derives planes that have no room, which
the kernel can't take back, and the app is killed within seconds of every start. It needs a memory
cgroup.

Right: the app lives and its searches answer, as they do if the same 230 MB are private (CONTROL=1).
"""

import os
import subprocess
import sys

import numpy as np
from bucket import staged
from caps import capped, evict

ROWS, DIM, CAP_MB, BUFFERS_MB, STARTS = 400_000, 1024, 340, 230, 3
APP = """
import mmap, os, sys, time, cellsync, numpy as np
folder, token, flag, megabytes = sys.argv[1:]
buffers = mmap.mmap(-1, int(megabytes) << 20, getattr(mmap, flag))
np.frombuffer(buffers, "u1")[:] = 1
tablet = cellsync.Device.open(folder, token=token, auto_sync=False)
for _ in range(16):
    assert len(tablet.search(like="7", k=3)) == 3
    time.sleep(0.5)
os._exit(0)
"""


def main(rig, _):
    random = np.random.default_rng(1)
    topics = random.standard_normal((4000, DIM), "f4").astype("f2")
    noise = random.integers(-9, 10, (ROWS, DIM), "i1") * np.float16(0.1)
    _, tablet = rig.pair(np.repeat(topics, ROWS // len(topics), axis=0) + noise)
    tablet.settle()
    tablet.kill()
    flag = "MAP_PRIVATE" if os.environ.get("CONTROL") else "MAP_SHARED"
    args = ["-c", APP, rig.dir / "t", tablet.env["CELLSYNC_TOKEN"], flag, str(BUFFERS_MB)]
    codes = []
    for _ in range(STARTS):
        evict(rig.dir / "t")
        with capped(CAP_MB) as enter:
            codes.append(subprocess.run([*enter, sys.executable, *args], check=False).returncode)
    assert set(codes) <= {0, -9}, codes
    print(f"the app was killed at {codes.count(-9)} of {STARTS} starts")
    return any(codes)


staged(main)
