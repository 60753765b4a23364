"""A search for `feeder 12` gives ten unrelated notes with `feeder 11kV`, and loses feeder 12.

One record is {"kind": "feeder", "number": "12"}, and the query has its very vector. Fifty others
say `feeder 11kV`. They now count as the asset code `feeder11`, which is one typo from the query.

Right: a voltage is no asset code that is one typo from `12`. The record that has all the words and
is the nearest comes first. With CONTROL=1 the others say `feeder 33kV`.
"""

import os

from bucket import staged, vectors

VOLTAGE = "33kV" if os.environ.get("CONTROL") else "11kV"


def main(rig, _):
    node, points = rig.node(), vectors(500, 64)
    payloads = [{"kind": "feeder", "number": "12"}]
    payloads += [{"note": f"tree close to feeder {VOLTAGE} side"}] * 50
    payloads += [{"note": "nothing to report"}] * 449
    records = [
        {"id": str(at), "vector": points[at], "payload": payload}
        for at, payload in enumerate(payloads)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    wrong = 0
    for more in ({}, {"vector": points[0]}):
        hits = tablet.call("POST", "/v1/search", {"text": "feeder 12", "k": 100, **more})["hits"]
        place = [hit["id"] for hit in hits].index("0") + 1
        print(f"feeder 12 is hit {place}; the first is {hits[0]['payload']}, {hits[0]['score']}")
        wrong += place != 1
    return wrong > 0


staged(main)
