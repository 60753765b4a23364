"""Beside a vector, a word that one record has counts for nothing once the text has a few common
words too.

Of 2,001 records, one says "woodpecker", and its vector is unrelated. Each of "oil", "leak" and
"pole" is in a tenth.

Right (docs/words.md): a rare word brings in a record that is far away, and common words don't. So
that record comes before every far record that has none of the words. CONTROL=1 has two common words
in the text, and not three.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

CONTROL = bool(os.environ.get("CONTROL"))
COMMON = ["oil", "leak", "pole"]


def main(rig):
    node, rng = rig.node(), np.random.default_rng(1)
    query, records = unit(rng.normal(size=64)), []
    for at in range(2000):
        note = " ".join(word for word in COMMON if rng.random() < 0.1)
        kind = "near" if at < 100 else "far"
        vector = unit(query * (kind == "near") + 0.06 * rng.normal(size=64))
        records.append({"id": f"{kind}-{at}", "vector": vector, "payload": {"note": note}})
    other = rng.normal(size=64)
    records.append(
        {
            "id": "rare",
            "vector": unit(other - other @ query * query),
            "payload": {"note": "woodpecker"},
        }
    )
    for at in range(0, len(records), 500):
        node.change("r", upsert=records[at : at + 500])
    tablet, wrong = rig.tablet("t", node.url), False
    tablet.sync()
    text = " ".join(["woodpecker", *COMMON[: 2 if CONTROL else 3]])
    for server, path in (tablet, "/v1/search"), (node, "/v1/regions/r/search"):
        hits = server.call("POST", path, {"vector": query, "text": text, "k": 1000})["hits"]
        place = [*(hit["id"] for hit in hits), "rare"].index("rare")
        unrelated = sum(
            hit["id"].startswith("far") and not hit["payload"]["note"] for hit in hits[:place]
        )
        print(
            f"{text!r}: {place} of {len(hits)} hits beat the rare word, {unrelated} of them far "
            f"and with no word"
        )
        wrong |= unrelated > 0
    return wrong


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
