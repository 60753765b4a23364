"""A tablet's two held captures are confirmed, and one is promoted minutes later. The cloud is then
gone for good. The tablet still has both originals, and `get` gives both. `export --device` writes
only the one that was not promoted, and says nothing of the other.

Right: the export has every live capture that was confirmed in the last 7 days, as the app guide
says.
"""

import json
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


def main(rig, _):
    node = cloud(rig, r="hold")
    tablet = rig.tablet("t", node.url)
    assert add(tablet, "fault", "f") == 200
    assert add(tablet, "routine", "r") == 200
    tablet.sync()
    if not CONTROL:
        assert node.call("POST", "/v1/regions/r/promote", {"ids": ["t/fault"]})["promoted"]
    tablet.sync()
    assert "vector" in tablet.call("GET", "/v1/records/t%2Ffault")
    node.kill()
    close(tablet)
    rig.cli("export", "--device", rig.dir / "t", rig.dir / "out.jsonl")
    ids = sorted(
        json.loads(line)["id"] for line in (rig.dir / "out.jsonl").read_text().splitlines()
    )
    print(f"the export has {ids}")
    return ids != ["t/fault", "t/routine"]


staged(main)
