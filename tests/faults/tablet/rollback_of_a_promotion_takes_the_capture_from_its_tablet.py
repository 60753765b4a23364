"""A region holds captures. A tablet's capture is promoted, and the operator then rolls the region
back to undo an unrelated mistake from before the promotion. The cloud holds the capture as live
again, and `promote` takes it. But its own tablet never finds it again, though nobody has deleted or
overwritten it. `export --device` omits it, and a repeat of the add is fed twice.

Right: a rollback keeps tablets' captures, so the tablet searches the held capture as it did before
the promotion.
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


def found(tablet, id_):
    """The tags that a search finds under an id."""
    return [hit["payload"]["v"] for hit in tablet.search(vec(0), 1000)["hits"] if hit["id"] == id_]


def fed(node, region, id_):
    page = node.call("GET", f"/v1/regions/{region}/captures?limit=10000")
    return [capture["payload"]["v"] for capture in page["captures"] if capture["id"] == id_]


def main(rig, _):
    node = cloud(rig, r="hold")
    tablet = rig.tablet("t", node.url)
    assert add(tablet, "k", "fault") == 200
    tablet.sync()
    good = node.call("GET", "/v1/regions/r")["version"]
    node.change("r", upsert=[{"id": "mistake", "vector": vec("mistake")}])
    if not CONTROL:
        assert node.call("POST", "/v1/regions/r/promote", {"ids": ["t/k"]})["promoted"]
    tablet.sync()
    assert found(tablet, "t/k") == ["fault"]

    rig.cli("rollback", "--region", "r", good)
    status = tablet.sync()
    shown = found(tablet, "t/k")
    add(tablet, "k", "fault")
    tablet.sync()
    times = len(fed(node, "r", "t/k"))
    print(
        f"after the rollback the tablet finds {shown} (complete: {status['complete']}, "
        f"overruled: {status.get('overruled_writes')}); after a repeat of the add the feed has it "
        f"{times} times"
    )
    return shown != ["fault"] or times != 1


staged(main)
