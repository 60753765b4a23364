"""Loads records, and judges a tablet's hits against exact search over the float32 originals."""

import json
import os

import numpy as np

CONTROL = bool(os.environ.get("CONTROL"))


def cloud(rig, dim, metric):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": dim, "metric": metric})
    return node


def load(rig, vectors, payloads):
    """Imports `vectors` into region r. Their ids are their row numbers."""
    np.save(rig.dir / "base.npy", np.float32(vectors))
    (rig.dir / "payloads.jsonl").write_text("".join(json.dumps(it) + "\n" for it in payloads))
    rig.cli(
        "import", "--region", "r", rig.dir / "base.npy", "--payloads", rig.dir / "payloads.jsonl"
    )


def synced(rig, node):
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    tablet.settle()
    return tablet


def distances(metric, base, query):
    if metric == "l2":
        return ((base - query) ** 2).sum(axis=1)
    lengths = np.linalg.norm(base, axis=1) * np.linalg.norm(query) if metric == "cosine" else 1
    return -(base @ query) / lengths


def recall(tablet, metric, base, ids, queries, **more):
    """The mean recall@10 among `base`. A hit that ties with the tenth to float32 rounding counts.

    It also makes sure that a plain search in float32 keeps the promise, so that a right answer
    exists.
    """
    base, row_of, found, possible = np.float32(base), {it: at for at, it in enumerate(ids)}, [], []
    exact = np.float64(base)
    for query in np.float32(queries):
        true = distances(metric, exact, np.float64(query))
        tenth = np.partition(true, 9)[9]
        is_hit = true <= tenth + 4 * np.finfo(np.float32).eps * abs(tenth)
        answer = tablet.search(query, **more)
        assert answer["complete"], answer
        found.append(is_hit[[row_of[hit["id"]] for hit in answer["hits"]]].sum() / 10)
        possible.append(is_hit[np.argsort(distances(metric, base, query))[:10]].mean())
    assert np.mean(possible) > 0.99, "float32 can't rank these"
    return float(np.mean(found))


def readings(random, count, missing):
    """64 readings near 1 in 40 clusters, with -9999 in place of a `missing` share of them."""
    points = np.random.default_rng(0).standard_normal((40, 64))[random.integers(40, size=count)]
    points = np.float32(points + 0.3 * random.standard_normal((count, 64)))
    points[random.random(points.shape) < missing] = -9999
    return points
