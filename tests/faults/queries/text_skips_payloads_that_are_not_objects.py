"""`text` finds nothing in a payload that is a string or a list.

A payload is "any JSON", and `text` "covers every string, in nested objects and lists too". Records
get the payloads "oil leak at ARR-7613", ["bushing", "BRK-2210"] and [{"note": "corrosion on
TRF-4471"}], by an upsert and by a tablet's add. They are stored and come back, but neither the
tablet nor the cloud finds them by any of their words or codes, and the answers say complete.

Right: each is the first hit for its code and for its word, with a vector or without. Refusing such
a payload when it is written would be right too. CONTROL=1 puts each payload in an object.
"""

import os
import sys

import numpy as np
from rig import Refused, Rig, unit

CASES = [
    ("oil leak at ARR-7613", ["leak", "ARR-7613"]),
    (["bushing", "BRK-2210"], ["bushing", "BRK-2210"]),
    ([{"note": "corrosion on TRF-4471"}], ["corrosion", "TRF-4471"]),
]
OWN = ("cracked insulator INS-9082", ["cracked", "INS-9082"])
wrap = (
    (lambda payload: {"note": payload}) if os.environ.get("CONTROL") else (lambda payload: payload)
)


def main(rig):
    rng = np.random.default_rng(1)

    def vector():
        return unit(rng.normal(size=32))

    node = rig.node()
    others = [{"id": f"o{n}", "vector": vector(), "payload": {"note": "fine"}} for n in range(300)]
    node.change("r", upsert=others)
    tablet, wanted = rig.tablet("t", node.url), []
    for n, (payload, texts) in enumerate([*CASES, OWN]):
        record = {"vector": vector(), "payload": wrap(payload)}
        try:
            if n < len(CASES):
                node.change("r", upsert=[{"id": (id_ := f"c{n}"), **record}])
                tablet.sync()
            else:
                [id_] = tablet.call("POST", "/v1/add", {"records": [record]})["ids"]
        except Refused as refusal:
            if refusal.status != 400:
                raise
            continue
        wanted += [(id_, text) for text in texts]
    asked, missed = 0, []
    for id_, text in wanted:
        places = [("tablet", tablet, "/v1/search"), ("cloud", node, "/v1/regions/r/search")]
        for name, server, path in places[: 1 if id_.startswith("t/") else 2]:
            for more in ({}, {"vector": vector()}):
                hits = server.call("POST", path, {"text": text, **more})["hits"]
                asked += 1
                if id_ not in [hit["id"] for hit in hits[:2]]:
                    missed.append(f"{name}: {text}{' + vector' if more else ''}")
    print(f"{len(missed)} of {asked} searches missed the one record with their word: {missed[:6]}")
    return bool(missed)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
