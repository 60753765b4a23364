"""A capped tablet has outlines, and its region has gained a hot cell: 50,000 records with one
vector, as blank frames give.

Outlines can't tell the copies apart, so every one is a finalist, and one thread scores them all in
full. It needs a memory cgroup, TMPDIR on a disk, and four quiet cores.

Right: a search near that cell takes under 15 ms, and under five times as long as any other. It does
if the cell's records differ a little (CONTROL=1).
"""

import os
import time
from pathlib import Path

import numpy as np
from bucket import staged
from caps import capped, evict

ROWS, HOT, DIM, CAP_MB = 1_150_000, 50_000, 384, 560
SPREAD = 0.1 if os.environ.get("CONTROL") else 0


def main(rig, _):
    random = np.random.default_rng(1)
    topics = random.standard_normal((ROWS // 100, DIM), "f4").astype("f2")
    records = np.repeat(topics, 100, axis=0)
    records += random.integers(-15, 16, (ROWS, DIM), "i1") * np.float16(0.1)
    blank = random.standard_normal(DIM, "f4")
    hot = blank + SPREAD * random.standard_normal((HOT, DIM), "f4")
    node = rig.node()
    rig.load("r", records)
    np.save(rig.dir / "load.npy", hot)
    rig.cli("import", "--region", "r", "--first-id", ROWS, rig.dir / "load.npy")
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    tablet.settle()
    tablet.kill()

    def median_ms(centres):
        queries = centres + 0.05 * random.standard_normal((100, DIM), "f4")
        return np.median([tablet.search(query)["took_us"] / 1000 for query in queries])

    evict(rig.dir / "t")
    with capped(CAP_MB) as tablet.prefix:
        try:
            tablet.start()
            time.sleep(5)
            tablet.settle()
            memory = Path(f"/proc/{tablet.process.pid}/smaps_rollup").read_text()
            print("outlines:", memory.split("LazyFree:")[1].split()[0], "kB")
            others, near = median_ms(topics[:100]), median_ms(blank)
        finally:
            tablet.kill()
    print(f"the median search took {near:.1f} ms near the hot cell, and {others:.1f} ms elsewhere")
    return near > 15 or near > 5 * max(others, 1)


staged(main)
