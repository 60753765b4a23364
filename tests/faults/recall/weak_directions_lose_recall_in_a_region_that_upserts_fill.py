"""Upserts of 500 fill a region whose records vary fifty times less in ten directions than in the
others. Only a first import tried such queries, so they got a recall of 0.9.

Right: queries along those directions have a recall of 0.95 after each thousand records.
"""

import sys

import numpy as np
from rig import Rig, unit

DIM = 320
random = np.random.default_rng(1)
turn = np.linalg.qr(random.normal(size=(DIM, DIM)))[0]
records = unit(random.normal(size=(3000, DIM)) * np.where(np.arange(DIM) < 10, 1, 50) @ turn)
queries = unit(random.normal(size=(200, 10)) @ turn[:10])
with Rig() as rig:
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": DIM})
    tablet, recalls = rig.tablet("t", node.url), []
    for end in range(500, len(records) + 1, 500):
        node.upsert("r", [str(row) for row in range(end - 500, end)], records[end - 500 : end])
        tablet.sync()
        if end % 1000 == 0:
            best = np.argsort(-np.float64(queries) @ records[:end].T)[:, :10]
            hits = [set(map(int, tablet.ids(query))) for query in queries]
            found = sum(len(ids & set(rows)) for ids, rows in zip(hits, best, strict=True))
            recalls.append(found / best.size)
print("recalls", recalls)
sys.exit(int(min(recalls) < 0.95))
