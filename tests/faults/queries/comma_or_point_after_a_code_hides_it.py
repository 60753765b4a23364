"""A comma or point between a code and another number is read only as a decimal point, which hides
both.

Right (docs/words.md): where a comma or point may as well part a list or end a code, both readings
are found. CONTROL=1 puts a space after it.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

CONTROL = bool(os.environ.get("CONTROL"))
# A payload, its form in the control, and the words that must find both.
CASES = [
    ("杆号7613，10kV线路", "杆号7613， 10kV线路", "7613"),
    ("杆号7613，10kV线路", "杆号7613， 10kV线路", "10kV"),
    ("2025-03-15，3号变压器漏油", "2025-03-15， 3号变压器漏油", "2025-03-15"),
    ("2025-03-15,7613,ok", "2025-03-15, 7613,ok", "7613"),
    ("2025-03-15,2025-03-16", "2025-03-15, 2025-03-16", "2025-03-16"),
    ("poles 7613,88", "poles 7613, 88", "7613"),
    ("poles 98,101", "poles 98, 101", "101"),
    ("TX12,11kV", "TX12, 11kV", "TX12"),
    ("photos/ARR 7613.2.jpg", "photos/ARR 7613. 2.jpg", "7613"),
    ("P/N 17424-580.2", "P/N 17424-580. 2", "17424-580"),
    ("TX-12.1.jpg", "TX-12. 1.jpg", "TX-12"),
    ("ARR-7613-02.1.jpg", "ARR-7613-02. 1.jpg", "ARR-7613-02"),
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
