"""When the ten nearest records are a burst of one scene, common words lift nothing, even with
group_by.

The nearest asset has 12 photos that are nearly alike. 100 other assets are near too, and a quarter
of them say "leak".

Right (docs/words.md): common words lift the near records that have them. So most of the nine other
hits of a search for "leak" have that word. CONTROL=1 gives the nearest asset nine photos.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig):
    node, rng = rig.node(), np.random.default_rng(2)
    subject = unit(rng.normal(size=64))
    scene = unit(subject + 0.06 * rng.normal(size=64))
    query, records = unit(scene + 0.06 * rng.normal(size=64)), []
    for at in range(480):
        vector = unit(subject * (at < 100) + 0.06 * rng.normal(size=64))
        records.append(
            {
                "id": str(at),
                "vector": vector,
                "payload": {"asset": at, "note": "ok" if at % 4 else "leak"},
            }
        )
    for at in range(9 if CONTROL else 12):
        vector = unit(scene + 0.001 * rng.normal(size=64))
        records.append(
            {"id": f"burst-{at}", "vector": vector, "payload": {"asset": -1, "note": "ok"}}
        )
    node.change("r", upsert=records)
    tablet, wrong = rig.tablet("t", node.url), False
    tablet.sync()
    for server, path in (tablet, "/v1/search"), (node, "/v1/regions/r/search"):
        search = {"vector": query, "group_by": "asset"}
        answers = [
            server.call("POST", path, search | more)["hits"] for more in ({}, {"text": "leak"})
        ]
        plain, lifted = (sum(hit["payload"]["note"] == "leak" for hit in hits) for hits in answers)
        print(f"{lifted} of 10 hits have the word, and {plain} do in a search with no text")
        wrong |= lifted < 7
    return wrong


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
