"""An erased tablet starts with its calendar a day behind. Offline, it deletes one old capture and
corrects another. Its calendar is set right before its first sync, as a network does. Both writes
lose. Needs faketime.

Right: an erased tablet's new writes beat its older ones, even if its calendar is behind.
"""

import os
import shutil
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


def reimage(rig, tablet, offset):
    close(tablet)
    shutil.rmtree(rig.dir / "t")
    set_calendar(tablet, offset)
    tablet.start()


def main(rig, _):
    tablet = rig.tablet("t", cloud(rig, r="share").url)
    assert add(tablet, "gone", "old") == add(tablet, "fixed", "old") == 200
    tablet.sync()
    reimage(rig, tablet, "+0" if CONTROL else "-1d")
    assert (
        delete(tablet, "t/gone") == delete(tablet, "t/fixed") == add(tablet, "fixed", "new") == 200
    )
    set_calendar(tablet, "+0")
    tablet.restart()
    overruled = tablet.sync()["overruled_writes"]
    gone, fixed = found(tablet, "t/gone"), found(tablet, "t/fixed")
    print(f"the deleted capture is {gone}, and the corrected one {fixed}; overruled: {overruled}")
    return gone != [] or fixed != ["new"]


staged(main)
