"""An app in a container is killed at every start if its memory cap is on the group above the
container.

That is where a pod's or a task's cap lies. The container sees only its own group, which has no
limit of its own, and whose `memory.stat` gives the cap as `hierarchical_memory_limit`. The tablet
reads only `memory.limit_in_bytes`, takes the machine's memory for its own, and derives planes that
have no room. It needs root, `unshare`, and version 1 of memory cgroups.

Right: the app lives and its searches answer, as they do if the container has that cap (CONTROL=1).
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from bucket import staged

ROWS, DIM, CAP_MB, APP_MB, STARTS = 600_000, 384, 270, 200, 3
APP = """
import os, sys, time, cellsync, numpy as np
folder, token, megabytes = sys.argv[1:]
own_data = np.ones(int(megabytes) << 20, "u1")
tablet = cellsync.Device.open(folder, token=token, auto_sync=False)
for _ in range(12):
    assert len(tablet.search(like="7", k=3)) == 3
    time.sleep(0.5)
os._exit(0)
"""


def main(rig, _):
    own = Path("/proc/self/cgroup").read_text().split(":memory:/")[1].split("\n")[0]
    random = np.random.default_rng(1)
    topics = random.standard_normal((4000, DIM), "f4").astype("f2")
    noise = random.integers(-9, 10, (ROWS, DIM), "i1") * np.float16(0.1)
    _, tablet = rig.pair(np.repeat(topics, ROWS // len(topics), axis=0) + noise)
    tablet.settle()
    tablet.kill()

    pod = Path("/sys/fs/cgroup/memory") / own / f"cellsync-{os.getpid()}-pod"
    (container := pod / "container").mkdir(parents=True)
    try:
        capped = container if os.environ.get("CONTROL") else pod
        (capped / "memory.limit_in_bytes").write_text(str(CAP_MB << 20))
        enter = (
            f"echo $$ > {container}/cgroup.procs; "
            f'mount --bind {container} /sys/fs/cgroup/memory; exec "$@"'
        )
        app = [sys.executable, "-c", APP, rig.dir / "t", tablet.env["CELLSYNC_TOKEN"], str(APP_MB)]
        command = ["unshare", "-m", "sh", "-ec", enter, "sh", *app]
        codes = [
            subprocess.run(command, check=False, timeout=120).returncode for _ in range(STARTS)
        ]
    finally:
        time.sleep(0.5)
        container.rmdir()
        pod.rmdir()
    assert set(codes) <= {0, -9}, codes
    print(f"the app was killed at {codes.count(-9)} of {STARTS} starts")
    return any(codes)


staged(main)
