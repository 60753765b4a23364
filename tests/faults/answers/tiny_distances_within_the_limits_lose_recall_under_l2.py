"""Under l2, records that lie 6e-21 or more apart get a recall of about 0.4.

docs/codes.md allows distances from about 1e-21 on, and the full codes do rank these. But a leaf
keeps each record's squared distance from its centroid in bfloat16, whose least step is 9e-41, and
the one-bit estimate allows nothing for that rounding.

Right: recall@10 is at least 0.95, or the import is refused. CONTROL=1 makes all values 1e6 times
larger.
"""

import numpy as np
from bucket import staged
from exact import CONTROL, cloud, load, recall, synced
from rig import unit

DIM, RECORDS, QUERIES, SCALE = 384, 3000, 200, 5e-15 if CONTROL else 5e-21


def main(rig, _):
    random, count = np.random.default_rng(0), RECORDS + QUERIES
    centres = unit(random.standard_normal((40, DIM)))[random.integers(40, size=count)]
    vectors = SCALE * (centres + unit(random.standard_normal((count, DIM))))
    base, queries = np.split(vectors, [RECORDS])
    node = cloud(rig, DIM, "l2")
    try:
        load(rig, base, [{}] * RECORDS)
    except RuntimeError as refusal:
        if CONTROL or "value" not in str(refusal):
            raise
        print(f"refused: {refusal}")
        return False
    found = recall(synced(rig, node), "l2", base, [str(row) for row in range(RECORDS)], queries)
    print(f"recall is {found:.3f}")
    return found < 0.95


staged(main)
