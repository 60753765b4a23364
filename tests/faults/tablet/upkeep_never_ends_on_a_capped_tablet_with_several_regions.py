"""A capped tablet has three regions. Each one's codes would fit in memory, but not all of them.

Nobody searches or syncs. Upkeep begins the outlines of one region, at once drops them, and begins
again, for ever. That keeps a core and the disk busy, and that region's garbage is never freed, as
compaction comes later. It needs a memory cgroup, and TMPDIR on a disk.

Right: upkeep comes to rest, as it does if the same records are in one region (CONTROL=1).
"""

import os
import time
from pathlib import Path

import numpy as np
from bucket import staged
from caps import capped, evict

ROWS, DIM, CAP_MB, PATIENCE_S, REST_S = 1_200_000, 384, 560, 30, 3
REGIONS = ["a"] if os.environ.get("CONTROL") else ["a", "b", "c"]


def main(rig, _):
    random = np.random.default_rng(1)
    topics = random.standard_normal((ROWS // 100, DIM), "f4").astype("f2")
    records = np.repeat(topics, 100, axis=0)
    records += random.integers(-15, 16, (ROWS, DIM), "i1") * np.float16(0.1)
    node = rig.node()
    for region, some in zip(REGIONS, np.split(records, len(REGIONS)), strict=True):
        rig.load(region, some)
    token = rig.cli("enroll", "t", *(f"--region={region}" for region in REGIONS))
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    tablet.sync()
    tablet.settle()
    tablet.kill()
    evict(rig.dir / "t")
    with capped(CAP_MB) as tablet.prefix:
        try:
            tablet.start()
            started = busy_at = time.monotonic()
            while time.monotonic() < busy_at + REST_S and busy_at < started + PATIENCE_S:
                busy_at = time.monotonic() if tablet.status()["busy"] else busy_at
                time.sleep(0.1)
            read = Path(f"/proc/{tablet.process.pid}/io").read_text().split("read_bytes:")[1]
        finally:
            tablet.kill()
    busy_s = busy_at - started
    print(
        f"upkeep was busy for {busy_s:.0f} of {PATIENCE_S} s, and read "
        f"{int(read.split()[0]) >> 20} MB"
    )
    return busy_s >= PATIENCE_S


staged(main)
