"""Tablet `a` has its calendar a year ahead, and syncs one capture. The cloud is later restored with
`--accept-loss`. From then on the back office's writes to every tablet's ids get a's time. Tablet
`t`, whose calendar is right, is offline. The back office upserts two of its captures, and
afterwards `t` deletes one and corrects the other. Both of t's writes lose, and the deleted capture
comes back on `t`. Needs faketime.

Right: an admin write loses to what the tablet has written offline since.
"""

import os
import shutil
import time
import zlib

import numpy as np
from boots import faketime_library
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


def close(server):
    server.process.terminate()
    server.process.wait()


def set_calendar(tablet, offset):
    """For its next start."""
    tablet.env |= {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    # A kill would leave faketime's files in /dev/shm.
    tablet.kill = lambda: close(tablet)


def main(rig, _):
    node = cloud(rig, r="share", far="share")
    ahead, tablet = rig.tablet("a", node.url, "far"), rig.tablet("t", node.url)
    if not CONTROL:
        set_calendar(ahead, "+365d")
    ahead.restart()
    assert add(ahead, "x", "x") == add(tablet, "gone", "g") == add(tablet, "fixed", "f") == 200
    ahead.sync()
    tablet.sync()

    store = rig.dir / "store"
    close(node)
    rig.cli("backup", "--store", store, rig.dir / "copy")
    shutil.rmtree(store)
    shutil.rmtree(rig.dir / "node0")
    (rig.dir / "copy").rename(store)
    rig.cli("restore", "--store", store, "--accept-loss")
    node.start()

    node.change(
        "r",
        upsert=[
            {"id": id_, "vector": vec(1), "payload": {"v": "office"}}
            for id_ in ("t/gone", "t/fixed")
        ],
    )
    time.sleep(1)
    assert (
        delete(tablet, "t/gone")
        == delete(tablet, "t/fixed")
        == add(tablet, "fixed", "corrected")
        == 200
    )
    overruled = tablet.sync()["overruled_writes"]
    gone, fixed = found(tablet, "t/gone"), found(tablet, "t/fixed")
    print(
        f"the tablet finds the deleted capture as {gone}, and the corrected one as {fixed}; "
        f"overruled: {overruled}"
    )
    return gone != [] or fixed != ["corrected"]


staged(main)
