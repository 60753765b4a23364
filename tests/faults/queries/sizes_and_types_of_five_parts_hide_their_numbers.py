"""A word in which letters and digits take five turns can only be found whole.

`7613` finds `arr7613`, and `M12` finds `M12x50`. But nothing short of the whole word finds
`M12x50mm`, a cable of `4x16mm²`, the breaker `3AP1FG145` or `ARR7613A1B`, by `text` or by `match`.
Such words are taken for hashes. The manual has no such exception, and the design note says that "a
word with a digit also matches wherever its runs of letters and of digits stand side by side".

Right: each query finds its note. CONTROL=1 writes each word with one space or hyphen in it.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

# A note, the note of the control, a query, and whether the query should find the note.
CASES = [
    ("bolt M12x50mm", "bolt M12x50 mm", "M12", True),
    ("cable 4x16mm²", "cable 4x16 mm²", "4x16", True),
    ("cable 3x240mm2", "cable 3x240 mm2", "240", True),
    ("breaker 3AP1FG145", "breaker 3AP1FG-145", "3AP1", True),
    ("arrester ARR7613A1B", "arrester ARR7613-A1B", "7613", True),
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
