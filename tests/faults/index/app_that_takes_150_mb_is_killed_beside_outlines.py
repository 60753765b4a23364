"""A capped tablet has outlines. The app takes 35 MB, and two seconds later 150 MB at once.

Outlines stay until only 120 MiB is left. If the kernel can't take them, it kills the process.
Right: the app lives, as it does without the first 35 MB (CONTROL=1). It also lives if it takes
nearly all that the outlines have and leave, in one step. It needs a memory cgroup.
"""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
from link import Link
from rig import Rig

ROWS, DIM = 151_000, 2048
OUTLINES_MB = ROWS * (4 * DIM // 8 + 14) >> 20
APP = """
import os, sys, threading, time, cellsync, numpy as np
folder, url, token, syncs, steps = sys.argv[1:]
heap = lambda: int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0]) >> 10
tablet = cellsync.Device.open(folder, cloud=url, token=token, auto_sync=False)
time.sleep(2)
while tablet.status().busy:
    time.sleep(0.2)
print(heap(), end=" ", flush=True)
if syncs == "1":
    threading.Thread(target=tablet.sync, daemon=True).start()
    time.sleep(2)
held = []
for megabytes in map(int, steps.split()):
    held.append(np.ones(megabytes << 20, "u1"))
    time.sleep(2)
    print(heap(), end=" ", flush=True)
os._exit(0)
"""

groups = Path("/proc/self/cgroup").read_text()
if ":memory:/" in groups:
    own, limit = "memory/" + groups.split(":memory:/")[1].split("\n")[0], "memory.limit_in_bytes"
else:
    own, limit = groups.split("0::/")[1].split("\n")[0], "memory.max"
group = Path("/sys/fs/cgroup") / own / f"cellsync-{os.getpid()}-outlines"
random = np.random.default_rng(1)
records = random.standard_normal((ROWS, DIM), "f4").astype("f2")
with Rig() as rig:
    node, tablet = rig.pair(records)
    tablet.settle()
    tablet.kill()
    node.upsert("r", [f"new{at}" for at in range(500)], random.standard_normal((500, DIM), "f4"))
    link = Link(node.port)
    link.bytes_per_s = 20_000

    def app(syncs, steps):
        enter = ["sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh", sys.executable]
        args = ["-c", APP, rig.dir / "t", link.url, tablet.env["CELLSYNC_TOKEN"], syncs, steps]
        done = subprocess.run(enter + args, stdout=subprocess.PIPE, text=True, check=False)
        print(f"syncs={syncs}, exit {done.returncode}, MB of heap: {done.stdout}")
        return done.returncode, int(done.stdout.split()[0])

    group.mkdir()
    try:
        (group / limit).write_text(str(app("0", "")[1] + OUTLINES_MB + 170 << 20))
        code, _ = app("0", "150" if os.environ.get("CONTROL") else "35 150")
        code = code or app("0", str(OUTLINES_MB + 140))[0]
    finally:
        group.rmdir()
sys.exit(int(code != 0))
