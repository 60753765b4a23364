"""Paging with group_by never shows a group, if a hit of an earlier page is patched into it.

Thirty assets have five photos each. A client pages through them with group_by. After the first page
the back office corrects the asset of one photo that this page has shown, from A00 to A20. The
client then reads all the further pages, up to a short one. No page has A20, though its five photos
were there, and unchanged, throughout. The patched photo settles its new group, but isn't shown
again.

Right: every group that exists throughout comes on exactly one page, and no hit comes twice. That
holds on a tablet, in a region of the cloud, and in a search of all regions. CONTROL=1 patches the
same photo but leaves its asset alone.
"""

import os
import sys

import numpy as np
from rig import Rig, unit


def main(rig):
    rng, node, records = np.random.default_rng(1), rig.node(), []
    query = unit(rng.normal(size=32))
    for asset in range(30):
        for n in range(5):
            side = rng.normal(size=32)
            side, angle = unit(side - (side @ query) * query), 0.3 + 0.04 * asset + 0.002 * n
            vector = np.cos(angle) * query + np.sin(angle) * side
            records.append(
                {"id": f"{asset}-{n}", "vector": vector, "payload": {"asset": f"A{asset:02}"}}
            )
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    places = {
        "tablet": (tablet, "/v1/search"),
        "region": (node, "/v1/regions/r/search"),
        "all regions": (node, "/v1/search"),
    }
    ask = {"vector": query, "group_by": "asset", "k": 10}
    first = {name: server.call("POST", path, ask) for name, (server, path) in places.items()}
    moved = first["tablet"]["hits"][0]
    assert all(page["hits"][0]["id"] == moved["id"] for page in first.values())
    asset = moved["payload"]["asset"] if os.environ.get("CONTROL") else "A20"
    node.change("r", patch=[{"id": moved["id"], "payload": {"asset": asset, "checked": True}}])
    tablet.sync()
    wrong = {}
    for name, (server, path) in places.items():
        page, hits = first[name], list(first[name]["hits"])
        while len(page["hits"]) == 10 and len(hits) < 200:
            page = server.call("POST", path, {**ask, "after": page["next"]})
            hits += page["hits"]
        assets, ids = [hit["payload"]["asset"] for hit in hits], [hit["id"] for hit in hits]
        lacking = sorted({f"A{asset:02}" for asset in range(30)} - set(assets))
        if lacking or len(set(assets)) < len(assets) or len(set(ids)) < len(ids):
            wrong[name] = f"{len(hits)} hits, none of {lacking}"
    print(f"all the pages of 30 groups had: {wrong or 'each group once'}")
    return bool(wrong)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
