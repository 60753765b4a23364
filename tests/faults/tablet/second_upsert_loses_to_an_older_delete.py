"""A tablet deletes 1,000 captures in r, and syncs. It is moved to s, where those deletes follow it
in short syncs, beside newer writes. Meanwhile the back office upserts three of the ids in s, one
request each. The first stays. The others are erased by the deletes, which the cloud had logged
before the move.

Right: an admin write beats all that the cloud has logged.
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


def short_sync(tablet):
    return status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 10240, "timeout_s": 30}))


def main(rig, _):
    node = cloud(rig, r="share", s="share")
    tablet = rig.tablet("t", node.url)
    ids = tablet.add(np.array([vec(at) for at in range(1000)]))
    tablet.sync()
    for at in (0, 500):
        tablet.call("POST", "/v1/delete", {"ids": ids[at : at + 500]})
    tablet.sync()
    node.call("PUT", "/v1/devices/t", {"regions": ["s"]})
    short_sync(tablet)
    if not CONTROL:
        assert add(tablet, "awaited", "awaited") == 200
    # So many newer writes make the next upload announce the add.
    for batch in range(4):
        tablet.call("POST", "/v1/delete", {"ids": [f"t/other{batch}-{at}" for at in range(500)]})
    assert short_sync(tablet) == 504
    for id_ in ids[-3:]:
        node.change("s", upsert=[{"id": id_, "vector": vec(id_), "payload": {"v": "office"}}])
    tablet.sync()
    paths = ["/v1/regions/s/records/" + id_.replace("/", "%2F") for id_ in ids[-3:]]
    statuses = [status_of(lambda path=path: node.call("GET", path)) for path in paths]
    print(f"the three upserts read back as {statuses}")
    return statuses != [200] * 3


staged(main)
