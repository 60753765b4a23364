"""The back office copies a tablet's capture from region r to region s. The tablet deletes the
capture, and syncs. It is then wiped, and minutes later gets a new token with s as its first region.
The wipe has erased the delete, so it never reaches s, and the tablet finds its deleted capture
again. Without the wipe, the delete follows.

Right: a tablet's delete reaches each region that becomes its first within a week.
"""

import os
import zlib

import numpy as np
from bucket import staged
from rig import status_of, unit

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


def delete(tablet, id_):
    return status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": [id_]}))


def found(tablet, id_):
    """The tags that a search finds under an id."""
    return [hit["payload"]["v"] for hit in tablet.search(vec(0), 1000)["hits"] if hit["id"] == id_]


def main(rig, _):
    node = cloud(rig, r="share", s="share")
    tablet = rig.tablet("t", node.url)
    assert add(tablet, "k", "k") == 200
    tablet.sync()
    node.change("s", upsert=node.call("GET", "/v1/regions/r/captures")["captures"])
    assert delete(tablet, "t/k") == 200
    tablet.sync()
    rig.cli("revoke", "t", *([] if CONTROL else ["--wipe"]))
    status_of(lambda: tablet.sync(20))
    tablet.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "t", "--region", "s", "--replace")
    tablet.restart()
    tablet.sync()
    shown = found(tablet, "t/k")
    print(f"in s the tablet finds its deleted capture: {bool(shown)}")
    return bool(shown)


staged(main)
