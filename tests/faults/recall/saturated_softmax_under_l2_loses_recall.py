"""A first import of 3,000 softmaxes of 20 times clustered values, under l2. The trial takes bits,
but recall stays at 0.93, where squared differences in float32 get 1.0. See
journal/bugs/open-saturated-softmax-under-l2.md.

Right: recall@10 is 0.95 or more. Ties count as hits.
"""

import numpy as np
from bucket import staged


def main(rig, _):
    dice = np.random.default_rng(1)
    centres = dice.standard_normal((30, 64))
    logits = 20 * (centres[dice.integers(30, size=3300)] + 0.3 * dice.standard_normal((3300, 64)))
    powers = np.exp(logits - logits.max(1, keepdims=True))
    base, queries = np.split(np.float32(powers / powers.sum(1, keepdims=True)), [3000])
    _, tablet = rig.pair(base, "l2")
    tablet.settle()
    found = 0
    for query in queries:
        distances = ((np.float64(base) - query) ** 2).sum(1)
        found += sum(distances[int(id_)] <= np.sort(distances)[9] for id_ in tablet.ids(query))
    print("recall:", recall := found / (10 * len(queries)))
    return recall < 0.95


staged(main)
