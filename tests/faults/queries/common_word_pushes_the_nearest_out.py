"""Beside a vector, one common word fills the hits with unrelated records.

docs/words.md: "With a vector, common words lift the near records that have them, but don't push the
nearest out." Here 6,000 records lie in 20 topics. The notes of ten topics, so half of all records,
say "oil". A technician searches with a photo from one of the other topics, and the text "oil".
About eight of the ten nearest records, at a cosine of 0.7, are pushed out by records of other
topics at a cosine of 0.1. However common a word is, it is worth 0.6, while the tenth nearest record
gets 0.25 for its nearness.

Right: a word that half of the records have doesn't put unrelated records in the place of the
nearest. This asks only that most of the ten nearest stay. CONTROL=1 gives a word that every record
has.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

TEXT = "checked" if os.environ.get("CONTROL") else "oil"


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()
    centres, topics = unit(rng.normal(size=(20, 384))), rng.integers(20, size=6000)

    def draw(topics):
        return unit(centres[topics] + 0.7 * unit(rng.normal(size=(len(topics), 384))))

    vectors = draw(topics)
    notes = ["checked oil" if topic >= 10 else "checked paint" for topic in topics]
    records = [
        {"id": str(n), "vector": vectors[n], "payload": {"note": notes[n]}} for n in range(6000)
    ]
    for at in range(0, 6000, 500):
        node.change("r", upsert=records[at : at + 500])
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    figures, is_wrong = [], False
    for name, server, path in [
        ("tablet", tablet, "/v1/search"),
        ("cloud", node, "/v1/regions/r/search"),
    ]:
        kept, lost, instead = [], [], []
        for query in draw(rng.integers(10, size=50)):
            cosines = vectors @ query
            nearest = set(np.argsort(-cosines)[:10].tolist())
            hits = {
                int(it["id"])
                for it in server.call("POST", path, {"vector": query, "text": TEXT})["hits"]
            }
            kept.append(len(hits & nearest))
            lost += [cosines[n] for n in nearest - hits]
            instead += [cosines[n] for n in hits - nearest]
        is_wrong |= np.mean(kept) < 5
        figures.append(
            f"the {name} kept {np.mean(kept):.1f} of the 10 nearest, and gave cosines of "
            f"{np.mean(instead or [0]):.2f} for those of {np.mean(lost or [0]):.2f}"
        )
    print(f"with the text {TEXT!r}, " + "; ".join(figures))
    return is_wrong


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
