"""A capped tablet has outlines. Another process under its cap takes 330 MB for two seconds in every
nine.

Nobody searches. Each time, upkeep drops all the outlines, and then reads all the codes to derive
them again. The wait of a minute holds only for blocks that a search has found lost. It needs a
memory cgroup, and TMPDIR on a disk.

Right: each block is derived at most once a minute, so in 45 s the tablet reads its codes at most
about once. With CONTROL=1 the other process takes 20 MB.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from bucket import staged
from caps import capped, evict

ROWS, DIM, CAP_MB, BURSTS = 1_200_000, 384, 560, 5
TAKEN_MB = 20 if os.environ.get("CONTROL") else 330
OTHER = f"import time; held = b'1' * ({TAKEN_MB} << 20); time.sleep(2)"


def main(rig, _):
    random = np.random.default_rng(1)
    topics = random.standard_normal((ROWS // 100, DIM), "f4").astype("f2")
    records = np.repeat(topics, 100, axis=0)
    records += random.integers(-15, 16, (ROWS, DIM), "i1") * np.float16(0.1)
    _, tablet = rig.pair(records)
    tablet.settle()
    tablet.kill()
    codes = sum(path.stat().st_size for path in (rig.dir / "t").rglob("*.records")) >> 20

    def number(file, label):
        return int(
            Path(f"/proc/{tablet.process.pid}/{file}").read_text().split(label)[1].split()[0]
        )

    evict(rig.dir / "t")
    with capped(CAP_MB) as tablet.prefix:
        try:
            tablet.start()
            time.sleep(5)
            tablet.settle()
            assert number("smaps_rollup", "LazyFree:") > 100 << 10, "it has no outlines"
            before = number("io", "read_bytes:")
            for _ in range(BURSTS):
                subprocess.run([*tablet.prefix, sys.executable, "-c", OTHER], check=True)
                time.sleep(7)
            read = number("io", "read_bytes:") - before >> 20
        finally:
            tablet.kill()
    print(f"in {BURSTS} bursts the tablet read {read} MB, and its codes take {codes} MB")
    return read > 2.5 * codes


staged(main)
