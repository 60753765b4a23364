"""One record in twenty has -9999 for its missing readings, and searches for those get about 0.9.

The region is loaded by one import, and has its trial. That averages the loss over 128 of all the
records, so the easy ones hide the hard kind, and the region gets no extra bits.

Right: recall@10 is at least 0.95 "for each kind of query alone". CONTROL=1 leaves out the easy
records, and has as many hard ones as the whole region had.
"""

import numpy as np
from bucket import staged
from exact import CONTROL, cloud, load, readings, recall, synced

RECORDS, QUERIES = 30_000, 300
HARD = RECORDS if CONTROL else RECORDS // 20


def main(rig, _):
    random = np.random.default_rng(1)
    base = np.concatenate([readings(random, HARD, 0.3), readings(random, RECORDS - HARD, 0)])
    base, queries = random.permutation(base), readings(random, QUERIES, 0.3)
    node = cloud(rig, 64, "l2")
    load(rig, base, [{}] * RECORDS)
    found = recall(synced(rig, node), "l2", base, [str(row) for row in range(RECORDS)], queries)
    print(f"recall is {found:.3f}")
    return found < 0.95


staged(main)
