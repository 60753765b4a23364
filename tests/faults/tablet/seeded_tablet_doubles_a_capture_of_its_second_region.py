"""A tablet shares `k` and `j` in region r. It is imaged anew with the regions s and r, and is
seeded with both. It says that it is complete, and finds both captures. But until its first sync it
doesn't know that r was once its first region. So it takes a repeat of `k` for a new capture, which
is fed again in s and found twice, and it refuses to delete `j` with 400.

Right: the repeat changes nothing, or is put off with a 5xx. The delete works offline, or is put off
likewise.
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
    node = cloud(rig, r="share", s="share")
    tablet = rig.tablet("t", node.url)
    assert add(tablet, "k", "k") == add(tablet, "j", "j") == 200
    tablet.sync()
    close(tablet)
    shutil.rmtree(rig.dir / "t")
    enrolment = {"devices": [{"name": "t", "regions": ["s", "r"], "replace": True}]}
    tablet.env["CELLSYNC_TOKEN"] = node.call("POST", "/v1/devices", enrolment)["tokens"][0]
    for region in "rs":
        rig.cli("bundle", "--region", region, rig.dir / f"{region}.bundle")
        tablet.args += ["--seed", str(rig.dir / f"{region}.bundle")]
    tablet.start()
    if CONTROL:
        tablet.sync()
    assert tablet.status()["complete"]
    assert found(tablet, "t/k") == ["k"]
    repeated, deleted = add(tablet, "k", "k"), delete(tablet, "t/j")
    tablet.sync()
    times = len(fed(node, "r", "t/k") + fed(node, "s", "t/k"))
    print(
        f"the repeat got {repeated}, is fed {times} times and found {len(found(tablet, 't/k'))} "
        f"times; the delete got {deleted}"
    )
    return times != 1 or deleted // 100 == 4


staged(main)
