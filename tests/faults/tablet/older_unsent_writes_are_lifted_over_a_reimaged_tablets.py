"""All calendars are right. Offline, a tablet deletes its shared capture `a` and adds `b`. Its
folder is backed up, and the tablet is imaged anew. It then adds `a` again, and adds and deletes
`b`, and the cloud confirms all that. Later the backup is opened, so that its unsent captures reach
the cloud. Its survey takes the newer writes for a sign of a wrong calendar, and lifts the old ones
above them. The confirmed capture `a` is erased for the whole region, the deleted `b` returns, and
no `overruled_writes` counts either.

Right: an erased tablet's new writes beat its older ones, so `a` stays and `b` stays deleted. The
old add still joins the feed.
"""

import os
import time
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


def delete(tablet, id_):
    return status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": [id_]}))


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


def close(server):
    server.process.terminate()
    server.process.wait()


def main(rig, _):
    node = cloud(rig, r="share")
    tablet, other = rig.tablet("t", node.url), rig.tablet("other", node.url)
    folder = rig.dir / "t"
    assert add(tablet, "a", "first") == 200
    tablet.sync()
    tablet.restart()  # the next shift
    assert delete(tablet, "t/a") == 200
    assert add(tablet, "b", "old") == 200
    if CONTROL:
        tablet.sync()
    close(tablet)
    folder.rename(rig.dir / "backup")

    time.sleep(1)
    tablet.start()
    tablet.sync()
    assert delete(tablet, "t/a") == 200
    assert add(tablet, "a", "new") == 200
    assert delete(tablet, "t/b") == 200
    assert add(tablet, "b", "new") == 200
    tablet.sync()
    assert delete(tablet, "t/b") == 200
    tablet.sync()
    other.sync()
    assert found(other, "t/a") == ["new"]
    assert not found(other, "t/b")
    close(tablet)

    backup = rig.tablet_on("backup", node.url, tablet.env["CELLSYNC_TOKEN"], ["--manual-sync"])
    overruled = backup.sync()["overruled_writes"]
    close(backup)
    tablet.start()
    overruled += tablet.sync()["overruled_writes"]
    other.sync()
    a, b = record(node, "r", "t/a"), record(node, "r", "t/b")
    print(
        f"the cloud has a={a} (right: new) and b={b} (right: None); another tablet finds "
        f"a={found(other, 't/a')} b={found(other, 't/b')}; overruled writes: {overruled}"
    )
    return a != "new" or b is not None or fed(node, "r", "t/b").count("old") != 1


staged(main)
