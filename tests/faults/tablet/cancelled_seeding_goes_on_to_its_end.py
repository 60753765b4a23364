"""A capped tablet that has missed a retrain is given a newer bundle. The app cancels `seed` half a
second after it has begun.

On a tablet that has a version, the comparison and the install are one step, which never looks at
the cancel. The call returns only when the whole bundle is installed. It needs a memory cgroup, and
TMPDIR on a disk.

Right: `seed` returns within two seconds of the cancel, as a cancelled `sync` of the same change
does (CONTROL=1).
"""

import subprocess
import sys

import numpy as np
from bucket import staged
from caps import capped, evict
from link import Link

ROWS, DIM, CAP_MB = 600_000, 384, 300
APP = """
import os, sys, threading, time, cellsync
folder, url, token, bundle = sys.argv[1:]
tablet = cellsync.Device.open(folder, cloud=url, token=token, auto_sync=False)
cancel, cancelled_at = threading.Event(), []
timer = threading.Timer(0.5, lambda: (cancelled_at.append(time.monotonic()), cancel.set()))
progress = lambda _: timer.ident or timer.start()
try:
    if os.environ.get("CONTROL"):
        tablet.sync(progress=progress, cancel=cancel)
    else:
        tablet.seed(bundle, progress=progress, cancel=cancel)
except cellsync.SyncStoppedError:
    pass
print(time.monotonic() - cancelled_at[0] if cancelled_at else 0, flush=True)
os._exit(0)
"""


def main(rig, _):
    random = np.random.default_rng(1)
    records = np.repeat(random.standard_normal((ROWS // 100, DIM), "f4").astype("f2"), 100, axis=0)
    records += random.integers(-15, 16, (ROWS, DIM), "i1") * np.float16(0.1)
    node, tablet = rig.pair(records)
    tablet.settle()
    tablet.kill()
    rig.cli("retrain")
    node.delete("r", [str(row) for row in range(0, ROWS, 200)])
    (rig.dir / "stick").mkdir()
    rig.cli("bundle", "--region", "r", rig.dir / "stick/r.bundle")
    evict(rig.dir / "stick")
    evict(rig.dir / "t")
    link = Link(node.port)
    link.bytes_per_s = 5_000
    args = [rig.dir / "t", link.url, tablet.env["CELLSYNC_TOKEN"], rig.dir / "stick/r.bundle"]
    with capped(CAP_MB) as enter:
        late_s = float(subprocess.check_output([*enter, sys.executable, "-c", APP, *args]))
    print(f"the call returned {late_s:.1f} s after it was cancelled")
    return late_s > 2


staged(main)
