"""Promise 4 in an index of only 100,000 records, for a thing that appears under many subjects.

Each record is a subject (one of 200, such as a site) plus the thing that it shows, which weighs a
little more. Nearly every thing appears once. Fifty things, such as rare faults, appear twenty times
each, under any subjects. A query is one more record of such a thing, made just as the stored ones
are. Its true top ten are the other records of its thing, with cosines near 0.58, which is more than
the best of its own subject have.

The search scans the query's own subject, meets no late witness and stops. The query is like any
stored record, so it is neither doubtful nor lost, and gets no slack. Its hits are far outside the
bound for near-ties, while the status estimates a recall of 1.0. With k = 1000 the same tablet gives
the right top ten, so the codes are not at fault.

Right: recall@10 is 0.95 or more for that kind of query. CONTROL=1 asks for things that are new
instead.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

DIM, ROWS, SUBJECTS, THINGS, EACH, QUERIES = 384, 100_000, 200, 50, 20, 400
random = np.random.default_rng(int(os.environ.get("SEED", 1)))


def directions(count):
    return unit(random.standard_normal((count, DIM), np.float32))


def main():
    subjects, things = directions(SUBJECTS), directions(THINGS)

    def records(shown):
        return unit(subjects[random.integers(SUBJECTS, size=len(shown))] + 1.2 * shown)

    def recurring(count):
        return 0.95 * things[np.arange(count) % THINGS] + 0.31 * directions(count)

    shown = np.r_[recurring(THINGS * EACH), directions(ROWS - THINGS * EACH)]
    base = records(random.permutation(shown))
    queries = records((directions if os.environ.get("CONTROL") == "1" else recurring)(QUERIES))
    scores = queries @ base.T
    tenths = np.partition(scores, -10, axis=1)[:, -10]

    def measure(tablet, k):
        hits = np.array([list(map(int, tablet.ids(query, k)[:10])) for query in queries])
        behind = tenths[:, None] - np.take_along_axis(scores, hits, 1)
        return (behind <= 1e-6).mean(), behind.max(1)

    with Rig() as rig:
        _, tablet = rig.pair(base)
        tablet.settle()
        print(f"the tablet's own estimate: {tablet.status().get('estimated_recall')}")
        print(f"the first ten hits of k = 1000: {measure(tablet, 1000)[0]:.3f}")
        return measure(tablet, 10)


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
