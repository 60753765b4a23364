"""Promise 4 for typed fault notes and questions, on a full tablet that holds real text beside wider
records.

A region has 500,000 real passages and 1,350,000 generated records in wide clusters. The queries are
MiniLM's vectors of 300 fault notes and 300 questions, in typed_notes_and_questions.npy beside this
file. Wide leaves rank well, and from 1.8M records a doubtful query gets no slack, so the search
reaches its ceiling before it has met the passages.

It needs the MiniLM set that `python -m tools.embeddings text` makes, with 500,000 rows or more, in
the folder that CELLSYNC_TEXT_DIR names. It takes about three minutes, 6 GB of memory and 5 GB under
TMPDIR.

Right: recall@10 is 0.95 or more. CONTROL=1 makes the clusters tight instead.
"""

import os
import sys
from pathlib import Path

import numpy as np
from rig import Rig, unit

CONTROL = os.environ.get("CONTROL") == "1"
DIM, TEXTS, OTHERS, CLUSTERS, QUERIES = 384, 500_000, 1_350_000, 1350, 600
random = np.random.default_rng(int(os.environ.get("SEED", 1)))


def directions(count):
    return unit(random.standard_normal((count, DIM), np.float32))


def main():
    base, centres = np.empty((TEXTS + OTHERS, DIM), np.float16), directions(CLUSTERS)
    base[:TEXTS] = np.load(Path(os.environ["CELLSYNC_TEXT_DIR"], "base.npy"), mmap_mode="r")[:TEXTS]
    for part in np.split(base[TEXTS:], 27):
        noise = (0.6 if CONTROL else 2.5) * directions(len(part))
        part[:] = unit(centres[random.integers(CLUSTERS, size=len(part))] + noise)
    here = Path(__file__).parent
    queries = unit(np.load(Path(here, "typed_notes_and_questions.npy")).astype(np.float32))
    with Rig() as rig:
        node = rig.node()
        node.call("PUT", "/v1/collection", {"dim": DIM, "metric": "cosine"})
        rig.load("r", base)
        (rig.dir / "load.npy").unlink()
        tablet = rig.tablet("t", node.url)
        tablet.sync()
        tablet.settle()

        def ask(query, k):
            return list(map(int, tablet.ids(query, k)))

        recalls, shortfalls = [], []
        for some in np.split(queries, 4):
            scores = np.hstack(
                [some @ unit(part.astype(np.float32)).T for part in np.split(base, 37)]
            )
            recall, behind = measure(ask, scores, some, 10)
            recalls.append(recall)
            shortfalls.append(behind)
        return np.mean(recalls), np.concatenate(shortfalls)


def measure(ask, scores, queries, k):
    """Recall@10 of the first ten of `k` hits, and how far each query's worst lies behind the true
    tenth.
    """
    hits = np.array([ask(query, k)[:10] for query in queries])
    behind = np.partition(scores, -10, axis=1)[:, -10, None] - np.take_along_axis(scores, hits, 1)
    return (behind <= 1e-6).mean(), behind.max(1)


if __name__ == "__main__":
    try:
        recall, shortfalls = main()
    except Exception as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    print(
        f"recall@10 is {recall:.3f}, and 0.95 is promised; the worst hit is "
        f"{shortfalls.mean():.4f} "
        f"behind the true tenth on average, and over 0.006 for {(shortfalls > 0.006).sum()} of "
        f"{QUERIES} queries"
    )
    sys.exit(int(recall < 0.95))
