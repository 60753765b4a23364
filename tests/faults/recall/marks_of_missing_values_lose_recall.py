"""Recall@10 is about 0.9 under l2 and dot where -9999 marks 30% of 64 readings as missing.

The queries are ordinary records, and so of no kind that the promise leaves out. An exact search in
float32 finds their neighbours, so the originals do tell them apart.

Right: recall is at least 0.95. With CONTROL=1 the mark is -9.
"""

import os

import numpy as np
from bucket import staged
from rig import Rig

RECORDS, QUERIES = 6000, 300


def scores(base, query, metric):
    return base @ query if metric == "dot" else -((base - query) ** 2).sum(axis=1)


def recall(base, queries, metric):
    found, possible = [], []
    with Rig() as rig:
        _, tablet = rig.pair(base, metric)
        tablet.settle()
        for query in queries:
            true = scores(base.astype(float), query.astype(float), metric)
            is_hit = true >= np.sort(true)[-10]
            found.append(is_hit[[int(id_) for id_ in tablet.ids(query)]].sum() / 10)
            possible.append(is_hit[np.argsort(scores(base, query, metric))[-10:]].mean())
    print(f"{metric}: the tablet has {np.mean(found):.3f}, and float32 {np.mean(possible):.3f}")
    assert np.mean(possible) > 0.98
    return np.mean(found)


def main(*_):
    random, count = np.random.default_rng(0), RECORDS + QUERIES
    points = random.standard_normal((40, 64))[random.integers(40, size=count)]
    points = np.float32(points + 0.3 * random.standard_normal((count, 64)))
    points[random.random(points.shape) < 0.3] = -9 if os.environ.get("CONTROL") else -9999
    return min(recall(points[:RECORDS], points[RECORDS:], it) for it in ("l2", "dot")) < 0.95


staged(main)
