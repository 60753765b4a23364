"""Records on a line, under l2. Each kind has different questions that share an offset which no record has.

Cause: every residual has the same signs or their opposite, so the one-bit estimate's error with the offset
is one draw for the whole index. Past 2.4 errors it hides the hits on one side of each centroid. Calibration
asks only for stored records, so it can't see that. Right: every kind has 0.95, or promise 4 says otherwise.
"""

import sys

import numpy as np
from rig import Rig

r = np.random.default_rng(1)
line = r.normal(size=100) / 10
draw = lambda n: (r.normal(size=(n, 1)) * line).astype("f4")
X, H = draw(22_000), draw(20)
with Rig() as rig:
    _, t = rig.pair(X, "l2")
    t.settle()
    at, found = X.astype("f8") @ line, []
    for _ in range(600):
        gap = r.normal(size=100) / 100
        Q = (H + gap).astype("f4")
        right = [
            len(set(map(int, t.ids(q))) & set(np.argpartition(abs(at - q @ line), 10)[:10]))
            for q in Q
        ]
        found.append(np.mean(right) / 10)
print(
    "mean",
    np.mean(found).round(3),
    "worst kinds",
    np.sort(found)[:4].round(3),
    "under",
    (np.array(found) < 0.95).sum(),
)
sys.exit(int(min(found) < 0.95))
