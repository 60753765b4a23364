"""The records are outputs of a saturated tanh, and each query asks for one of their dimensions.

Hundreds of records then score nearly the same, and a tablet's codes rank those by chance.

Right: recall@10 is at least 0.95. CONTROL=1 leaves the tanh out.
"""

import numpy as np
from bucket import staged
from exact import CONTROL, cloud, load, recall, synced

DIM, RECORDS, QUERIES = 64, 2000, 50


def main(rig, _):
    base = 2 * np.random.default_rng(0).standard_normal((RECORDS, DIM))
    base = base if CONTROL else np.tanh(base)
    node = cloud(rig, DIM, "dot")
    load(rig, base, [{}] * RECORDS)
    found = recall(synced(rig, node), "dot", base, map(str, range(RECORDS)), np.eye(QUERIES, DIM))
    print(f"recall is {found:.2f}")
    return found < 0.95


staged(main)
