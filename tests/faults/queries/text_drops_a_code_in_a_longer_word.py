"""`text` stops finding records that have an asset code inside a longer word, once another record
has that code alone.

Notes have `photos/ARR 7613.jpg`, `Asset:ARR 7613`, `ARR 7613-02`, `ARR 7613/7614` and
`photos/4410-TX.jpg`. The texts `ARR-7613` and `4410-TX` find them all. Then a record arrives for
each code that has it as a word of its own. From then on the earlier records are no hits at all,
with any k, though `match` with the same text still passes them. The word index has no term for
these inner codes, and a code's pieces no longer count once the code is found.

Right: a record that has a rare code as part of a longer word is a hit for that code (docs/words.md,
Ranking), whatever other records there are. CONTROL=1 gives the later records other codes.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

NOTES = {
    "ARR-7613": [
        "photos/ARR 7613.jpg",
        "Asset:ARR 7613",
        "replaced ARR 7613-02",
        "checked ARR 7613/7614",
    ],
    "4410-TX": ["photos/4410-TX.jpg", "replaced 4410-TX-02"],
}


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()

    def record(id_, note):
        return {
            "id": id_,
            "vector": unit(rng.normal(size=16)),
            "payload": {"note": note},
        }

    notes = [note for some in NOTES.values() for note in some] + ["fine"] * 200
    node.change("r", upsert=[record(str(n), note) for n, note in enumerate(notes)])
    later = ["BRK-1200", "9955-QB"] if os.environ.get("CONTROL") else NOTES
    node.change("r", upsert=[record(f"later{n}", code) for n, code in enumerate(later)])
    tablet, missed = rig.tablet("t", node.url), set()
    tablet.sync()
    for code, wanted in NOTES.items():
        listed = tablet.call("POST", "/v1/list", {"filter": {"note": {"match": code}}})["records"]
        assert set(wanted) <= {it["payload"]["note"] for it in listed}, "match misses them too"
        for server, path in [(tablet, "/v1/search"), (node, "/v1/regions/r/search")]:
            hits = server.call("POST", path, {"text": code, "k": 1000})["hits"]
            missed |= set(wanted) - {hit["payload"]["note"] for hit in hits}
    print(f"text missed {len(missed)} of 6 notes that have its code: {sorted(missed)}")
    return bool(missed)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
