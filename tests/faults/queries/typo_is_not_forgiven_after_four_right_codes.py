"""A mistyped asset code is not forgiven if four other words with digits come before it, even if all
four are right.

docs/words.md: a typo "is forgiven only in an asset code that no searched record has exactly, and in
at most four of those". The text "2025-03-15 110kV 630A 50Hz ARR-7631" has one such code, a typo for
ARR-7613. But the limit of four is spent on the date and the ratings before anything is looked up.
So the one record with ARR-7613 gets no 4, and is not among the hits. With the code first in the
same text, it is the first hit.

Right: that record is the first hit, in either order. CONTROL=1 puts the code first.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

RATINGS = "2025-03-15 110kV 630A 50Hz"
TEXT = f"ARR-7631 {RATINGS}" if os.environ.get("CONTROL") else f"{RATINGS} ARR-7631"


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()

    def record(id_, note):
        return {
            "id": id_,
            "vector": unit(rng.normal(size=16)),
            "payload": {"note": note},
        }

    others = [record(str(n), f"ARR-{20000 + n} {RATINGS}") for n in range(300)]
    node.change(
        "r", upsert=[*others, record("wanted", f"ARR-7613 {RATINGS} housing cracked at the base")]
    )
    tablet, places = rig.tablet("t", node.url), {}
    tablet.sync()
    for name, server, path in [
        ("tablet", tablet, "/v1/search"),
        ("cloud", node, "/v1/regions/r/search"),
    ]:
        hits = server.call("POST", path, {"text": TEXT, "k": 1000})["hits"]
        [places[name]] = [
            (n + 1, round(it["score"], 2)) for n, it in enumerate(hits) if it["id"] == "wanted"
        ]
    print(f"for {TEXT!r}, the record with ARR-7613 has this place and score: {places}")
    return any(place != 1 for place, _ in places.values())


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
