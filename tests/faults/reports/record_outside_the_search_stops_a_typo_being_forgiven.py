"""A record that a search doesn't cover keeps a typo from being forgiven, so the search finds
nothing.

A technician looks among the tablet's own captures for ARR-7613, and types ARR-7631. The capture is
found, until the region gets a manual that names ARR-7631. Then the answer is empty, though no
searched record has that code. A filter that leaves the manual out does the same.

Right: a typo is forgiven if no record within the search's scope and filter has the code exactly.
With CONTROL=1 the manual names an unlike code.
"""

import os

from bucket import staged, vectors

CONTROL = os.environ.get("CONTROL") == "1"


def main(rig, _bucket):
    points = vectors(102)
    node, tablet = rig.pair(points[:100])
    [capture] = tablet.add(points[100:101], payload={"kind": "photo", "asset": "ARR-7613"})
    searches = {"own_captures": {"own_captures": True}, "a filter": {"filter": {"kind": "photo"}}}

    def scores():
        hits = {
            name: tablet.call("POST", "/v1/search", {"text": "ARR-7631", **more})["hits"]
            for name, more in searches.items()
        }
        return {
            name: next((hit["score"] for hit in found if hit["id"] == capture), 0)
            for name, found in hits.items()
        }

    assert min(scores().values()) >= 4
    payload = {"kind": "manual", "asset": "BRK-2210" if CONTROL else "ARR-7631"}
    node.change("r", upsert=[{"id": "manual", "vector": points[101], "payload": payload}])
    tablet.sync()
    print(f"the capture's score, where 0 is no hit: {scores()}")
    return min(scores().values()) < 4


staged(main)
