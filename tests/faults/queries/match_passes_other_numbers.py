"""`match` passes records whose number is another than the one asked for.

docs/words.md: "A decimal point or comma is kept, so `1,5` finds `1.5` and `15` doesn't", and
`match` passes a string that "has all the words". But: - A point before three digits is dropped, so
`6350` passes `6.350 mm`, and `0125` passes `0.125`. - The decimals and their unit are indexed as a
word, so `5mm` passes `2.5mm`, and `4kV` passes `0.4kV`. - Neighbouring numbers of the query are
joined, so `feeder 1 10kV` passes `feeder 7 110kV`. Counts and lists have the same false matches.

Right: none of these passes. CONTROL=1 asks for like numbers without those traits.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

# A note, words that it lacks, and those of the control.
CASES = [
    ("shim 6.350 mm", "shim 6350", "shim 635"),
    ("gap 0.125 in", "gap 0125", "gap 012"),
    ("cable 2.5mm", "cable 5mm", "cable 2mm"),
    ("busbar 0.4kV", "busbar 4kV", "busbar 04kV"),
    ("feeder 7 110kV", "feeder 1 10kV", "feeder 10kV 1"),
]


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()
    notes = [case[0] for case in CASES] + ["fine"] * 200

    def record(n):
        return {
            "id": str(n),
            "vector": unit(rng.normal(size=16)),
            "payload": {"note": notes[n]},
        }

    node.change("r", upsert=[record(n) for n in range(len(notes))])
    tablet = rig.tablet("t", node.url)
    tablet.sync()

    def count(words):
        return tablet.call("POST", "/v1/count", {"filter": {"note": {"match": words}}})["count"]

    asked = [(case[0], case[2 if os.environ.get("CONTROL") else 1]) for case in CASES]
    assert all(count(note) == 1 for note, _ in asked)
    wrong = [f"{words!r} passes {note!r}" for note, words in asked if count(words)]
    print(f"{len(wrong)} of {len(CASES)} cases are wrong: {'; '.join(wrong)}")
    return bool(wrong)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
