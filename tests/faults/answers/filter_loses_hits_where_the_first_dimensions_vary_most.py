"""A filter with a few hundred matches loses a quarter of its hits under l2, in 960 dimensions.

The vectors' first dimensions vary most, as after a PCA or in an embedding that can be shortened.
The rotation leaves most of their length in the first half of a point, and the screen of a filter's
matches takes that half for a fair sample. So it rules out records that are among the ten nearest.
These are no near-ties: the worst hit is 0.025 behind the true tenth, and scores are good to 0.0004.

Right: recall@10 is at least 0.95 with the filter. CONTROL=1 shuffles the order of the dimensions,
which changes no distance. DIM sets another dimension.
"""

import os

import numpy as np
from bucket import staged
from exact import CONTROL, cloud, load, recall, synced
from rig import unit

DIM, RECORDS, SITES, QUERIES = int(os.environ.get("DIM", 960)), 3000, 8, 200


def main(rig, _):
    random = np.random.default_rng(0)
    spread = (1 + np.arange(DIM) / 10) ** -0.5
    vectors = unit(random.standard_normal((RECORDS + QUERIES, DIM)) * spread)
    if CONTROL:
        vectors = vectors[:, random.permutation(DIM)]
    base, queries = vectors[:RECORDS], vectors[RECORDS:]
    node = cloud(rig, DIM, "l2")
    load(rig, base, [{"site": row % SITES} for row in range(RECORDS)])
    tablet, ids = synced(rig, node), [str(row) for row in range(RECORDS)]
    plain = recall(tablet, "l2", base, ids, queries)
    filtered = recall(tablet, "l2", base[::SITES], ids[::SITES], queries, filter={"site": 0})
    print(f"recall in {DIM} dimensions is {plain:.3f} with no filter and {filtered:.3f} with one")
    return min(plain, filtered) < 0.95


staged(main)
