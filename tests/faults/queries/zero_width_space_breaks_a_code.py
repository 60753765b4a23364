"""A zero-width space, which web pages put after a code's hyphen to let the line break, hides the
code.

Right: the code is found as it reads, as it is by 0.3.0. CONTROL=1 leaves the invisible character
out.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

CONTROL = bool(os.environ.get("CONTROL"))
# A payload, its form in the control, and the words that must find both.
CASES = [
    ("17424-\u200b580", "17424-580", "17424580"),
    ("trans\u200bformer", "transformer", "transformer"),
]


def main(rig):
    node, vectors = rig.node(), unit(np.random.default_rng(1).normal(size=(len(CASES), 16)))
    for at, (note, plain, _) in enumerate(CASES):
        payload = {"case": at, "note": plain if CONTROL else note}
        node.change("r", upsert=[{"id": str(at), "vector": vectors[at], "payload": payload}])
    tablet, missed = rig.tablet("t", node.url), []
    tablet.sync()
    for server, path in (tablet, "/v1/search"), (node, "/v1/regions/r/search"):
        for at, (note, _, words) in enumerate(CASES):
            by_text = {"text": words, "filter": {"case": at}}
            by_match = {"vector": vectors[at], "filter": {"case": at, "note": {"match": words}}}
            for kind, query in ("text", by_text), ("match", by_match):
                if not server.call("POST", path, query)["hits"]:
                    missed.append(f"{kind} {words!r} misses {note!r}")
    print(f"{len(missed)} of {4 * len(CASES)} searches miss", *sorted(set(missed)), sep="\n")
    return bool(missed)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
