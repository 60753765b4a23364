"""The back office writes the record `t/imported` before tablet t has written anything, as when a
tablet's export is loaded into a new cloud. It also patches the payload of t's shared capture
`patched`. The tablet syncs, and adds each key with exactly the vector and payload that its record
has. Both adds get 409.

Right: while a tablet has a key's record, adding the same content changes nothing and succeeds.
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


def main(rig, _):
    node = cloud(rig, r="share")
    tablet = rig.tablet("t", node.url)
    if CONTROL:
        assert add(tablet, "earlier", "e") == 200
        tablet.sync()
    node.change("r", upsert=[{"id": "t/imported", "vector": vec("i"), "payload": {"v": "i"}}])
    assert add(tablet, "patched", "p") == 200
    tablet.sync()
    if not CONTROL:
        node.change("r", patch=[{"id": "t/patched", "payload": {"v": "reviewed"}}])
    tablet.sync()
    has = tablet.call("GET", "/v1/records/t%2Fpatched")
    same = {"key": "patched", "vector": vec("p"), "payload": has["payload"]}
    answers = (
        add(tablet, "imported", "i"),
        status_of(lambda: tablet.call("POST", "/v1/add", {"records": [same]})),
    )
    pending = tablet.status()["pending"]
    print(
        f"the same content got {answers[0]} for the imported record, and {answers[1]} for the "
        f"patched one; {pending} pending"
    )
    return answers != (200, 200) or pending > 0


staged(main)
