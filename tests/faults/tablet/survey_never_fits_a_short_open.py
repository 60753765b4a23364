"""An app opens its folder, adds a capture and closes it, 200 times in a week. From then on an open
with one sync of 10 KB uploads nothing, however often it is repeated.

Right: a sync makes progress on 10 KB.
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


def close(server):
    server.process.terminate()
    server.process.wait()


def short_sync(tablet):
    return status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 10240, "timeout_s": 30}))


def main(rig, _):
    region = "north-east-district"
    tablet = rig.tablet("t", cloud(rig, **{region: "share"}).url, region)
    tablet.sync()
    for at in range(20 if CONTROL else 200):
        assert add(tablet, f"k{at}", at) == 200
        close(tablet)
        tablet.start()
    tablet.sync()
    assert add(tablet, "last", "last") == 200
    statuses = []
    for _ in range(6):
        close(tablet)
        tablet.start()
        statuses.append(short_sync(tablet))
    pending = tablet.status()["pending"]
    print(f"the syncs got {statuses}, and {pending} is pending")
    return pending > 0


staged(main)
