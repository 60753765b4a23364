"""Under the metric dot, a common word beside a vector pushes even the one nearest record out of the
hits.

The vectors have unit length and share a direction, as those of E5 and many other models do, so dot
and cosine rank them alike. Half of the notes, at random, have the word "the". In about half of the
searches with a vector and the text "the", the nearest record is not among the ten hits. Under
cosine it always is. The scale of nearness is at least a 64th of the nearest "distance", and under
dot that is the whole product.

Right: "common words lift the near records that have them, but don't push the nearest out"
(docs/words.md). CONTROL=1 puts the same vectors under cosine.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

METRIC = "cosine" if os.environ.get("CONTROL") else "dot"


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()
    node.call("PUT", "/v1/collection", {"dim": 384, "metric": METRIC})
    centres = unit(rng.normal(size=(20, 384))) + 2.5 * unit(rng.normal(size=384))

    def draw(n):
        return unit(centres[rng.integers(20, size=n)] + 0.7 * unit(rng.normal(size=(n, 384))))

    notes = rng.choice(["checked the paint", "checked all paint"], 6000).tolist()
    records = [
        {"id": str(n), "vector": it, "payload": {"note": notes[n]}}
        for n, it in enumerate(draw(6000))
    ]
    for at in range(0, 6000, 500):
        node.change("r", upsert=records[at : at + 500])
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    lost = {}
    for name, server, path in [
        ("tablet", tablet, "/v1/search"),
        ("cloud", node, "/v1/regions/r/search"),
    ]:

        def ids(**ask):
            return [hit["id"] for hit in server.call("POST", path, ask)["hits"]]

        lost[name] = sum(
            ids(vector=query)[0] not in ids(vector=query, text="the") for query in draw(100)
        )
    print(
        f"under {METRIC}, the word 'the' pushed the nearest record out of so many of 100 answers: "
        f"{lost}"
    )
    return any(lost.values())


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
