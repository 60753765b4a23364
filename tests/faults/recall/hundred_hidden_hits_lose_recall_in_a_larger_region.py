"""Recall is under 0.95 in a new region of 150,000 unit vectors if a filter hides the best hits.

The vectors and the queries are random directions in 384 dimensions. Each query's filter hides its
best records, as an app does that leaves out what its user has seen. With 100 hidden the recall is
about 0.945. This hides 125, so that chance can't change the verdict.

Right: the mean recall is 0.95 with any filter. Only one that hides "well over a hundred" makes a
near-tie (docs/codes.md). CONTROL=1 hides none.
"""

import os

import numpy as np
from bucket import staged, vectors

COUNT, QUERIES, HIDDEN = 150_000, 1000, 0 if os.environ.get("CONTROL") else 125


def main(rig, _):
    node, base, queries = rig.node(), vectors(COUNT, 384), vectors(QUERIES, 384, seed=1)
    np.save(rig.dir / "base.npy", base)
    (rig.dir / "payloads.jsonl").write_text("".join(f'{{"n":{n}}}\n' for n in range(COUNT)))
    payloads = ["--payloads", rig.dir / "payloads.jsonl"]
    rig.cli("import", "--region", "r", rig.dir / "base.npy", *payloads)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    tablet.settle()
    recalls = []
    scored = (row for part in np.split(queries, 20) for row in part @ base.T)
    for query, scores in zip(queries, scored, strict=True):
        best = np.argpartition(-scores, HIDDEN + 10)[: HIDDEN + 10]
        best = best[np.argsort(-scores[best])].tolist()
        hits = tablet.search(query, filter={"$not": {"n": [-1, *best[:HIDDEN]]}})["hits"]
        recalls.append(len({hit["payload"]["n"] for hit in hits} & {*best[HIDDEN:][:10]}) / 10)
    mean, error = np.mean(recalls), np.std(recalls) / QUERIES**0.5
    print(f"recall is {mean:.4f}, give or take {error:.4f}, behind {HIDDEN} hidden hits")
    return mean < 0.95


staged(main)
