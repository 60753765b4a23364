"""Queries along directions that are 300 times weaker than the rest get a recall of about 0.6.

The trial takes any direction that is over 256 times weaker for rounding, and doesn't try it. Those
that are 200 times weaker get their bits, and 0.98. Float32 ranks both without a miss.

Right: recall@10 is at least 0.95, as such queries are none of the three kinds of near-tie in
docs/codes.md. CONTROL=1 makes the directions 200 times weaker.
"""

import numpy as np
from bucket import staged
from exact import CONTROL, cloud, load, recall, synced
from rig import unit

DIM, RECORDS, QUERIES, WEAKER = 384, 3000, 200, 200 if CONTROL else 300


def main(rig, _):
    random = np.random.default_rng(1)
    turn = np.linalg.qr(random.normal(size=(DIM, DIM)))[0]
    base = unit(
        random.normal(size=(RECORDS, DIM)) * np.where(np.arange(DIM) < 10, 1, WEAKER) @ turn
    )
    queries = unit(random.normal(size=(QUERIES, 10)) @ turn[:10])
    node = cloud(rig, DIM, "cosine")
    load(rig, base, [{}] * RECORDS)
    found = recall(synced(rig, node), "cosine", base, [str(row) for row in range(RECORDS)], queries)
    print(f"recall is {found:.3f}")
    return found < 0.95


staged(main)
