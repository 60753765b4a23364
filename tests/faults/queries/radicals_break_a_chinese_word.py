"""A Kangxi radical, which text copied from a PDF often has in place of the like character, breaks
its word.

Right: the word is found, as it is by 0.3.0. The two forms look alike, and NFKC makes them one.
CONTROL=1 writes the usual characters.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

CONTROL = bool(os.environ.get("CONTROL"))
# A payload, its form in the control, and the words that must find both.
CASES = [
    ("\u2fbc电压", "高电压", "高电压"),
    ("电\u2f12公司", "电力公司", "电力"),
    ("\u337f東芝", "株式会社東芝", "株式会社東芝"),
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
