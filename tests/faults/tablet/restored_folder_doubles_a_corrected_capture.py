"""A tablet shares capture `k`, and is backed up. It corrects `k`, and syncs. The backup is restored
and syncs, so it finds the corrected record. The app now repeats the correction's add. The tablet
takes the key for free, and the capture is in the feed twice. Its calendar is right throughout.

Right: a restored folder doubles no capture. It has the key's record, so the same content changes
nothing.
"""

import os
import shutil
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


def fed(node, region, id_):
    page = node.call("GET", f"/v1/regions/{region}/captures?limit=10000")
    return [capture["payload"]["v"] for capture in page["captures"] if capture["id"] == id_]


def close(server):
    server.process.terminate()
    server.process.wait()


def main(rig, _):
    node = cloud(rig, r="share")
    tablet, folder = rig.tablet("t", node.url), rig.dir / "t"
    assert add(tablet, "k", "first") == 200
    tablet.sync()
    close(tablet)
    shutil.copytree(folder, rig.dir / "backup")
    tablet.start()
    assert delete(tablet, "t/k") == add(tablet, "k", "corrected") == 200
    tablet.sync()
    close(tablet)
    if not CONTROL:
        shutil.rmtree(folder)
        (rig.dir / "backup").rename(folder)
    tablet.start()
    tablet.sync()
    assert found(tablet, "t/k") == ["corrected"]
    add(tablet, "k", "corrected")
    tablet.sync()
    feed = fed(node, "r", "t/k")
    print(f"the feed has {feed}")
    return feed != ["first", "corrected"]


staged(main)
