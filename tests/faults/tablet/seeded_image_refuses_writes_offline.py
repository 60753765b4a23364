"""A new image is seeded with a region that it only reads, where the back office has put a copy of
one of its captures. Before its first sync, it can't add that key.

Right: adds and deletes work offline, and before the first sync.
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
    node = cloud(rig, r="share", library="share")
    token = node.call(
        "POST", "/v1/devices", {"devices": [{"name": "t", "regions": ["r", "library"]}]}
    )["tokens"][0]
    node.change("library", upsert=[{"id": "u/pump" if CONTROL else "t/pump", "vector": vec(1)}])
    rig.cli("bundle", "--region", "library", rig.dir / "bundle")
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync", "--seed", rig.dir / "bundle"])
    status = add(tablet, "pump", "new")
    print(f"the add got {status}")
    return status != 200


staged(main)
