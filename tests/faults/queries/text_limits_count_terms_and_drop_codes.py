"""A text within the documented limits loses some of its asset codes and words altogether.

docs/words.md: "Of a long text, the 12 rarest words count, and up to 100 rare asset codes." Both
limits count terms of the index, and one word or code can be several of those. - A technician pastes
a work list of 80 rare codes, written `ARR 7613` as the manual allows. Each is two terms, so 24 of
the assets get no hit at all. - In the five words "oil-filled pad-mounted three-phase step-down
transformer", the last finds nothing.

Right: every record with one of the 80 codes, or with one of the five words, is a hit. CONTROL=1
writes the codes `ARR-7613`, and the five words without their hyphens.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

IS_CONTROL = bool(os.environ.get("CONTROL"))
WORDS = "oil-filled pad-mounted three-phase step-down transformer"


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()
    codes = [f"ARR-{1000 + 97 * n}" for n in range(80)]
    notes = (
        [code for n, code in enumerate(codes) for _ in range(1 + n // 8)]
        + [WORDS]
        + ["transformer"] * 5
    )

    def record(n):
        return {
            "id": str(n),
            "vector": unit(rng.normal(size=16)),
            "payload": {"note": notes[n]},
        }

    node.change("r", upsert=[record(n) for n in range(len(notes))])
    tablet, lacking = rig.tablet("t", node.url), {}
    tablet.sync()
    work_list = ", ".join(code if IS_CONTROL else code.replace("-", " ") for code in codes)
    words = WORDS.replace("-", "") if IS_CONTROL else WORDS
    for name, server, path in [
        ("tablet", tablet, "/v1/search"),
        ("cloud", node, "/v1/regions/r/search"),
    ]:
        for what, text, wanted in [
            ("codes", work_list, codes),
            ("words", words, [WORDS, "transformer"]),
        ]:
            hits = server.call("POST", path, {"text": text, "k": 1000})["hits"]
            lacking[f"{name}, {what}"] = len(set(wanted) - {hit["payload"]["note"] for hit in hits})
    print(f"so many of the 80 codes and of the five words got no hit: {lacking}")
    return any(lacking.values())


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
