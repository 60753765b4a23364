"""When one record is almost the query itself, a common word still replaces the nearest by unrelated
records.

There are 20 subjects of 100 records, with a cosine of about 0.75 within one. Half of the other
subjects' records say "leak". That record is at distance 0, so the scale of nearness stretches over
the whole space.

Right (docs/words.md): common words don't push the nearest out, and bring in no record that is far
away. CONTROL=1 searches by the same vector, and filters its record out.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig):
    node, rng = rig.node(), np.random.default_rng(1)
    for subject in reversed(range(20)):
        vectors, records = (
            unit(unit(rng.normal(size=256)) + 0.036 * rng.normal(size=(100, 256))),
            [],
        )
        for at, vector in enumerate(vectors):
            payload = {"number": 100 * subject + at, "note": "leak" if subject and at % 2 else "ok"}
            records.append({"id": f"{subject}-{at}", "vector": vector, "payload": payload})
        node.change("r", upsert=records)
    tablet, wrong = rig.tablet("t", node.url), False
    tablet.sync()
    query = (
        {"vector": vectors[0], "filter": {"number": {"gte": 1}}}
        if CONTROL
        else {"vector": vectors[0]}
    )
    for server, path in (tablet, "/v1/search"), (node, "/v1/regions/r/search"):
        hits = server.call("POST", path, query | {"text": "leak"})["hits"]
        unrelated = sum(hit["payload"]["number"] >= 100 for hit in hits)
        print(f"{unrelated} of {len(hits)} hits are of unrelated subjects")
        wrong |= unrelated > 0
    return wrong


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
