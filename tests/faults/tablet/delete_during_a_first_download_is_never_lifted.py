"""A tablet shares capture `k` in region r. It is imaged anew with the regions s and r, and its
calendar is behind. Its app syncs by hand, and deletes `k` while s downloads. The tablet had no
writes when that sync began, so a poll of s stood in for its survey, and that knows nothing of the
times in r. r's receipts then make the delete final before any lift. `k` is back on the tablet, and
is never deleted in the cloud. Needs faketime.

Right: an erased tablet's new writes beat its older ones, so `k` is gone on the tablet and in the
cloud.
"""

import os
import shutil
import threading
import time
import zlib

import numpy as np
from boots import faketime_library
from bucket import staged
from link import Link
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
    node = cloud(rig, r="share", s="share")
    node.upsert(
        "s", [f"x{i}" for i in range(6000)], unit(np.random.default_rng(1).normal(size=(6000, 8)))
    )
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    assert add(tablet, "k", 0) == 200
    tablet.sync()
    if not CONTROL:
        set_calendar(tablet, "-3000d")
    enrolment = {"devices": [{"name": "t", "regions": ["s", "r"], "replace": True}]}
    tablet.env["CELLSYNC_TOKEN"] = node.call("POST", "/v1/devices", enrolment)["tokens"][0]

    # A sync begins with either region, so the tablet is imaged until s comes first.
    for tries_left in reversed(range(12)):
        close(tablet)
        shutil.rmtree(rig.dir / "t")
        tablet.start()
        link.bytes_per_s, before = 25_000, link.carried[1]
        syncing = threading.Thread(target=lambda: status_of(lambda: tablet.sync(90)))
        syncing.start()
        while link.carried[1] < before + 10_000 and syncing.is_alive():
            time.sleep(0.01)
        is_due = "r" not in tablet.status()["versions"] or not tries_left
        assert not is_due or delete(tablet, "t/k") == 200
        link.bytes_per_s = 0
        syncing.join()
        if is_due:
            break
    overruled = tablet.sync()["overruled_writes"]
    is_shown, is_in_cloud = bool(found(tablet, "t/k")), record(node, "r", "t/k") is not None
    print(
        f"the deleted capture is on the tablet: {is_shown}; in the cloud: {is_in_cloud}; "
        f"overruled: {overruled}"
    )
    return is_shown or is_in_cloud


staged(main)
