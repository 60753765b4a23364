"""A region of 3,000 ordinary records is imported. Upserts then replace each of them with a record
that varies fifty times less in ten directions than in the others. The region's size stays the same,
so the cloud makes no new trial, and the codes stay too coarse.

Right: queries along those directions have a recall of 0.95. With CONTROL=1 the upserts fill an
empty region.
"""

import numpy as np
from bucket import staged, vectors
from rig import unit
from steps import CONTROL

DIM, RECORDS = 320, 3000


def main(rig, _):
    random = np.random.default_rng(1)
    turn = np.linalg.qr(random.normal(size=(DIM, DIM)))[0]
    records = unit(random.normal(size=(RECORDS, DIM)) * np.where(np.arange(DIM) < 10, 1, 50) @ turn)
    queries = unit(random.normal(size=(200, 10)) @ turn[:10])
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": DIM})
    CONTROL or rig.load("r", vectors(RECORDS, DIM))
    tablet = rig.tablet("t", node.url)
    for end in range(500, RECORDS + 1, 500):
        (
            node.upsert("r", [str(row) for row in range(end - 500, end)], records[end - 500 : end]),
            tablet.sync(),
        )

    best = np.argsort(-np.float64(queries) @ records.T)[:, :10]
    hits = [set(map(int, tablet.ids(query))) for query in queries]
    recall = sum(len(ids & set(rows)) for ids, rows in zip(hits, best, strict=True)) / best.size
    print(f"the recall is {recall:.3f}")
    return recall < 0.95


staged(main)
