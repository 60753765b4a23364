"""Records lie on a line, under l2. Each kind of query shares an offset that no record has.

Every residual has the same signs or their opposite, so the one-bit estimate's error with the offset
is one draw for the whole index. Right: every kind has a recall of 0.95.
"""

import sys

import numpy as np
from rig import Rig

random = np.random.default_rng(1)
line = random.normal(size=100) / 10
records, points = ((random.normal(size=(n, 1)) * line).astype("f4") for n in (22_000, 20))
with Rig() as rig:
    _, tablet = rig.pair(records, "l2")
    tablet.settle()
    along = records.astype("f8") @ line

    def recall(query):
        nearest = np.argpartition(abs(along - query @ line), 10)[:10]
        return len(set(map(int, tablet.ids(query))) & set(nearest)) / 10

    kinds = [(points + random.normal(size=100) / 100).astype("f4") for _ in range(600)]
    recalls = np.sort([np.mean([recall(query) for query in kind]) for kind in kinds])
print("mean", recalls.mean().round(3), "worst kinds", recalls[:4].round(3))
sys.exit(int(recalls[0] < 0.95))
