"""A tablet takes an exact copy of its own capture, in a second region, for a different record.

The back office upserts an entry of north's feed as it is into the region `archive`, which the
tablet searches too. While the capture is held, `like` answers 409, and with `region` it gives the
named record as its own best hit. With dtype f16, `get` answers 409 too, also after a promotion.

Right: `get` and `like` are a conflict only if two regions have different records of the id, and
`like` leaves the record out. With CONTROL=1 the dtype is f32, and the capture is promoted first.
"""

import os

from bucket import staged, vectors
from rig import Rig, status_of

CASES = [("f32", True)] if os.environ.get("CONTROL") else [("f32", False), ("f16", True)]


def is_right(rig, dtype, is_promoted):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 32, "dtype": dtype})
    node.call("PUT", "/v1/regions/north", {"captures": "hold"})
    node.upsert("archive", ["manual"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "north", "--region", "archive")
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    [id_] = tablet.add(vectors(1, seed=1), payload={"kind": "photo"})
    tablet.sync()
    node.change("archive", upsert=node.call("GET", "/v1/regions/north/captures")["captures"])
    if is_promoted:
        assert node.call("POST", "/v1/regions/north/promote", {"ids": [id_]})["promoted"]
    tablet.sync()

    get = status_of(lambda: tablet.call("GET", f"/v1/records/{id_}"))
    like = status_of(lambda: tablet.call("POST", "/v1/search", {"like": {"id": id_}}))
    hits = tablet.call("POST", "/v1/search", {"like": {"id": id_, "region": "north"}})["hits"]
    is_hit = id_ in [hit["id"] for hit in hits]
    print(f"{dtype}, promoted {is_promoted}: get {get}, like {like}, its own hit: {is_hit}")
    return (get, like, is_hit) == (200, 200, False)


def main(*_):
    failed = False
    for case in CASES:
        with Rig() as rig:
            failed |= not is_right(rig, *case)
    return failed


staged(main)
