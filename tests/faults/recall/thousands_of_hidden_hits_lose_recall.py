"""Recall falls far under 0.95 once a filter hides thousands of a query's best hits.

The scores behind those hits lie closer together than a tablet's codes can tell apart.

Right: recall@10 is at least 0.95. CONTROL=1 hides as many of the worst hits instead.
"""

import numpy as np
from bucket import staged, vectors
from exact import CONTROL, cloud, load, recall, synced

DIM, RECORDS, QUERIES, HIDDEN = 64, 12_000, 40, 5000


def main(rig, _):
    base, queries = vectors(RECORDS, DIM), vectors(QUERIES, DIM, seed=1)
    ranks = (queries @ base.T * (1 if CONTROL else -1)).argsort().argsort()
    node = cloud(rig, DIM, "cosine")
    load(rig, base, [{"hidden_from": np.flatnonzero(it < HIDDEN).tolist()} for it in ranks.T])
    tablet, found = synced(rig, node), []
    for number, query in enumerate(queries):
        rows, shown = np.flatnonzero(ranks[number] >= HIDDEN), {"$not": {"hidden_from": number}}
        found.append(recall(tablet, "cosine", base[rows], map(str, rows), [query], filter=shown))
    print(f"recall is {np.mean(found):.2f}")
    return np.mean(found) < 0.95


staged(main)
