"""A symbol such as ™, ½ or ¹ becomes part of the word beside it, so `text` and `match` miss that
word.

Strings are put in NFKD before they are split, which turns these symbols into letters and digits.
`Megger™` is then the word `meggertm`, `1½` is 11/2, and `7613¹` with its footnote is 76131. That
holds on a tablet and in the cloud.

Right: `megger` finds `Megger™` as it finds `Megger®`, 7613 finds `7613¹`, and 11 doesn't find `1½`.
CONTROL=1 writes the notes with other signs.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

# A note, the note of the control, a query, and whether the query should find the note.
CASES = [
    ("tested with Megger™ MIT525", "tested with Megger® MIT525", "megger", True),
    ("filled with Envirotemp™ FR3™", "filled with Envirotemp® FR3®", "envirotemp", True),
    ("conduit 1½ inch", "conduit 1 1/2 inch", "11", False),
    ("check the gasket of 7613¹", "check the gasket of 7613*", "7613", True),
]


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()
    notes = [case[bool(os.environ.get("CONTROL"))] for case in CASES] + ["fine"] * 200

    def record(n):
        return {
            "id": str(n),
            "vector": unit(rng.normal(size=16)),
            "payload": {"note": notes[n]},
        }

    node.change("r", upsert=[record(n) for n in range(len(notes))])
    tablet, wrong = rig.tablet("t", node.url), {}
    tablet.sync()
    for n, (*_, words, is_wanted) in enumerate(CASES):
        match = {"vector": unit(rng.normal(size=16)), "filter": {"note": {"match": words}}}
        for server, path in [(tablet, "/v1/search"), (node, "/v1/regions/r/search")]:
            for ask in ({"text": words}, match):
                if (
                    any(hit["id"] == str(n) for hit in server.call("POST", path, ask)["hits"])
                    != is_wanted
                ):
                    wrong[n] = f"{words!r} {'misses' if is_wanted else 'finds'} {notes[n]!r}"
    print(f"{len(wrong)} of {len(CASES)} cases are wrong: {'; '.join(wrong.values())}")
    return bool(wrong)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
