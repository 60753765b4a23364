"""A rating such as "630A" in a typed note passes for a typo of the asset numbers 6300 to 6309.

Those ten unrelated records then fill the page, and the record that has the query's other words and
its very vector is gone.

Right: that record is among the ten hits. CONTROL=1 writes the rating as "630 amps".
"""

import os

from bucket import staged, vectors

RATING = "630 amps" if os.environ.get("CONTROL") else "630A"


def main(rig, _):
    node, points = rig.node(), vectors(5000, 64)
    payloads = [{"asset": f"EQ-{5000 + row}", "note": "routine check"} for row in range(5000)]
    payloads[42]["note"] = "breaker trips under load"
    records = [
        {"id": f"r{row}", "vector": points[row], "payload": payload}
        for row, payload in enumerate(payloads)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    query, wrong = {"vector": points[42], "text": f"{RATING} breaker trips under load"}, 0
    for server, path in [(tablet, "/v1/search"), (node, "/v1/regions/r/search")]:
        hits = server.call("POST", path, query)["hits"]
        print([(hit["payload"]["asset"], round(hit["score"], 2)) for hit in hits])
        wrong += "r42" not in [hit["id"] for hit in hits]
    return wrong > 0


staged(main)
