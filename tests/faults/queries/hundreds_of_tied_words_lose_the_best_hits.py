"""With a vector and a word that only 600 records have, four of the ten best hits are missed.

docs/words.md allows a miss only "when thousands of records tie on their words". Of 12,000 records,
600 say "flashover". A search with a vector and that word looks only at the 256 shortest of them,
and at the 40 nearest records. So its ten hits lack about four of the ten that have the best scores
in the same search with k=1000.

Right: the ten hits are the ten best, as they are with a large k. CONTROL=1 gives the word to 200
records.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

HOLDERS = 200 if os.environ.get("CONTROL") else 600


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()
    centres = unit(rng.normal(size=(20, 32)))

    def draw(n):
        return unit(centres[rng.integers(20, size=n)] + 0.7 * unit(rng.normal(size=(n, 32))))

    def payload(n):
        return {"note": "flashover" if n < HOLDERS else "fine"}

    records = [
        {"id": str(n), "vector": it, "payload": payload(n)} for n, it in enumerate(draw(12000))
    ]
    for at in range(0, len(records), 1000):
        node.change("r", upsert=records[at : at + 1000])
    tablet, found = rig.tablet("t", node.url), []
    tablet.sync()
    for query in draw(100):
        best, hits = (
            tablet.ids(query, 1000, text="flashover")[:10],
            tablet.ids(query, text="flashover"),
        )
        found.append(len(set(best) & set(hits)) / 10)
    print(f"with {HOLDERS} holders of the word, recall is {np.mean(found):.2f}")
    return np.mean(found) < 0.95


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
