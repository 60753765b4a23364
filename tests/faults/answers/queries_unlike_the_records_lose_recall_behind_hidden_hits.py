"""Queries that are unlike the records get a recall of 0.93 if a filter hides their 100 best hits.

Each record mixes four of 1,000 topics, as a text does, and the queries are random directions. The
trial hides 100 hits only from the region's own records, whose scores lie further apart, and so it
gives the region no extra bit. A full tablet of real texts gets 0.91, and 0.945 behind 50.

Right: recall@10 is at least 0.95 with any filter. Only one that hides "well over a hundred" makes a
near-tie (docs/codes.md). CONTROL=1 asks for further records of the region's own kind.
"""

import numpy as np
from bucket import staged
from exact import CONTROL, cloud, load, synced
from rig import unit

DIM, RECORDS, TOPICS, QUERIES, HIDDEN = 384, 40_000, 1000, 500, 100


def main(rig, _):
    random, count = np.random.default_rng(0), RECORDS + QUERIES
    topics = unit(random.standard_normal((TOPICS, DIM)))
    vectors = unit(random.standard_normal((count, DIM)))
    for _ in range(4):
        vectors += random.exponential(size=(count, 1)) * topics[random.integers(TOPICS, size=count)]
    base, queries = np.split(unit(vectors), [RECORDS])
    if not CONTROL:
        queries = unit(random.standard_normal((QUERIES, DIM)))
    node = cloud(rig, DIM, "cosine")
    load(rig, base, [{"n": row} for row in range(RECORDS)])
    tablet, found = synced(rig, node), []
    for query, scores in zip(queries, np.float64(queries) @ np.float64(base).T, strict=True):
        best = np.argsort(-scores)[: HIDDEN + 10].tolist()
        hits = tablet.ids(query, filter={"$not": {"n": best[:HIDDEN]}})
        found.append(sum(scores[int(it)] >= scores[best[-1]] - 1e-7 for it in hits) / 10)
    print(f"recall is {np.mean(found):.3f}, give or take {np.std(found) / QUERIES**0.5:.3f}")
    return np.mean(found) < 0.95


staged(main)
