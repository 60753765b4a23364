"""Promise 4 among 51,700 records: 500 unrelated records about halve the recall of other queries.

50,000 records are photos of 250 assets, in tight clusters. 1,200 show an asset with one of 100 rare
faults, which weighs more than the asset. A query is one more such record, and its true top ten are
its fault's records on other assets, at cosines near 0.65. Plain photos of its own asset have 0.56.

That alone gets a recall of 1.0, because the query is "foreign" to every near leaf and so scans
everything. But the region also has 500 unrelated records, which are no query's hits. They make a
wide leaf or two. No query is foreign to those, so none gets slack, and the search stops with plain
photos as hits. Release 0.2.0 gets 0.99 on the same data.

Right: recall@10 is 0.95 or more. CONTROL=1 leaves out the 500 unrelated records.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

CONTROL = os.environ.get("CONTROL") == "1"
DIM, PLAIN, ASSETS, FAULTS, EACH, UNRELATED, QUERIES = 384, 50_000, 250, 100, 12, 500, 300
random = np.random.default_rng(int(os.environ.get("SEED", 1)))


def directions(count):
    return unit(random.standard_normal((count, DIM), np.float32))


def main():
    assets, faults = directions(ASSETS), directions(FAULTS)

    def photos(count, fault_weight):
        shown = assets[random.integers(ASSETS, size=count)] + 0.25 * directions(count)
        return unit(shown + fault_weight * faults[np.arange(count) % FAULTS])

    base, queries = np.r_[photos(PLAIN, 0), photos(FAULTS * EACH, 1.4)], photos(QUERIES, 1.4)
    if not CONTROL:
        base = np.r_[base, directions(UNRELATED)]
    scores = queries @ base.T
    with Rig() as rig:
        _, tablet = rig.pair(base)
        tablet.settle()

        def ask(query, k):
            return list(map(int, tablet.ids(query, k)))

        print(f"the tablet's own estimate: {tablet.status().get('estimated_recall')}")
        print(f"the first ten hits of k = 1000: {measure(ask, scores, queries, 1000)[0]:.3f}")
        return measure(ask, scores, queries, 10)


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
