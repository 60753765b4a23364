"""A capped tablet has outlines. Another process under its cap streams a file, or keeps their room.

The kernel then takes each block of outlines soon after it has been derived again.
Right: searches find their records, upkeep rests, and the outlines return after the other has gone.
It needs a memory cgroup, and TMPDIR on a disk.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from rig import Rig, verdict

ROWS, DIM, SEARCHES = 151_000, 2048, 20
OUTLINES_MB = ROWS * (4 * DIM // 8 + 16) >> 20
OTHERS = {
    "streams": """
file = open(sys.argv[1], "rb", 0)
while True:
    file.read(1 << 20) or file.seek(0)
    time.sleep(0.002)
""",
    "keeps": "held = b'1' * (220 << 20); time.sleep(999)",
}

groups = Path("/proc/self/cgroup").read_text()
if ":memory:/" in groups:
    own, limit = "memory/" + groups.split(":memory:/")[1].split("\n")[0], "memory.limit_in_bytes"
else:
    own, limit = groups.split("0::/")[1].split("\n")[0], "memory.max"
group = Path("/sys/fs/cgroup") / own / f"cellsync-{os.getpid()}-spins"
enter = ["sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"]
records = np.random.default_rng(1).standard_normal((ROWS, DIM), "f4").astype("f2")
with Rig() as rig:
    _, tablet = rig.pair(records)

    def megabytes(label):
        text = Path(f"/proc/{tablet.process.pid}/smaps_rollup").read_text()
        return int(text.split(label)[1].split()[0]) >> 10

    def restart():
        tablet.kill()
        for path in [rig.dir / "load.npy", *(rig.dir / "t").rglob("*")]:
            if path.is_file():
                with path.open("rb") as file:
                    os.fsync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        tablet.start()
        time.sleep(2)
        tablet.settle()

    def busy_searches():
        busy = 0
        for row in range(SEARCHES):
            assert tablet.ids(records[row * 7001].astype("f4"))[0] == str(row * 7001)
            time.sleep(0.5)
            busy += tablet.status()["busy"]
        return busy

    def has_outlines():
        busy_searches()
        return megabytes("LazyFree:") > 0.9 * OUTLINES_MB

    tablet.settle()
    restart()
    group.mkdir()
    busy, holds = {}, {}
    try:
        (group / limit).write_text(str(megabytes("Anonymous:") + OUTLINES_MB + 185 << 20))
        tablet.prefix = enter
        restart()
        if not has_outlines():
            sys.exit(2)
        for name, code in OTHERS.items():
            args = [sys.executable, "-c", "import sys, time\n" + code, rig.dir / "load.npy"]
            other = subprocess.Popen(enter + args)
            try:
                busy[name] = [busy_searches() for _ in range(4)]
            finally:
                other.kill()
                other.wait()
            holds[f"rest while another {name}"] = min(busy[name][1:]) < SEARCHES / 4
            holds[f"outlines after another {name}"] = any(has_outlines() for _ in range(9))
    finally:
        tablet.kill()
        group.rmdir()
verdict(f"upkeep was busy after so many of {SEARCHES} searches: {busy}", **holds)
