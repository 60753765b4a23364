"""A tablet shares the captures `same` and `other`. The back office upserts `same` as the feed gave
it, and corrects `other`. The tablet syncs, and has both records. The app now repeats both adds. The
tablet takes both keys for free: each capture is fed a second time, and the repeat of `other`
silently undoes the back office's correction.

Right: while the tablet has a key's record, the same content changes nothing, and other content is a
conflict.
"""

import os
import zlib

import numpy as np
from bucket import staged
from rig import Refused, status_of, unit

CONTROL = bool(os.environ.get("CONTROL"))


def vec(tag):
    return unit(np.random.default_rng(zlib.crc32(str(tag).encode())).normal(size=8))


def cloud(rig, **modes):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    for region, mode in modes.items():
        node.call("PUT", f"/v1/regions/{region}", {"captures": mode})
        node.change(region, upsert=[{"id": f"{region}{i}", "vector": vec(i)} for i in range(20)])
    return node


def add(tablet, key, tag):
    """Gives the HTTP status."""
    record = {"key": key, "vector": vec(tag), "payload": {"v": tag}}
    return status_of(lambda: tablet.call("POST", "/v1/add", {"records": [record]}))


def found(tablet, id_):
    """The tags that a search finds under an id."""
    return [hit["payload"]["v"] for hit in tablet.search(vec(0), 1000)["hits"] if hit["id"] == id_]


def fed(node, region, id_):
    page = node.call("GET", f"/v1/regions/{region}/captures?limit=10000")
    return [capture["payload"]["v"] for capture in page["captures"] if capture["id"] == id_]


def record(node, region, id_):
    """The tag of the cloud's record, or None."""
    try:
        return node.call("GET", f"/v1/regions/{region}/records/{id_.replace('/', '%2F')}")[
            "payload"
        ]["v"]
    except Refused as refusal:
        if refusal.status != 404:
            raise


def main(rig, _):
    node = cloud(rig, r="share")
    tablet = rig.tablet("t", node.url)
    assert add(tablet, "same", "s") == 200
    assert add(tablet, "other", "o") == 200
    tablet.sync()
    wanted = "o" if CONTROL else "corrected"
    if not CONTROL:
        entries = node.call("GET", "/v1/regions/r/captures")["captures"]
        correction = {"id": "t/other", "vector": vec("o"), "payload": {"v": wanted}}
        node.change("r", upsert=[it for it in entries if it["id"] == "t/same"] + [correction])
    tablet.sync()
    assert found(tablet, "t/same") == ["s"]
    assert found(tablet, "t/other") == [wanted]

    answers = add(tablet, "same", "s"), add(tablet, "other", "o")
    tablet.sync()
    times = [len(fed(node, "r", id_)) for id_ in ("t/same", "t/other")]
    left = record(node, "r", "t/other")
    print(
        f"the repeats got {answers}; the feed has the captures {times} times; `other` is {left!r} "
        f"(right: {wanted!r})"
    )
    return times != [1, 1] or left != wanted


staged(main)
