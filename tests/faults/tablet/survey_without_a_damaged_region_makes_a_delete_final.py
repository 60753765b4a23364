"""A tablet shares capture `k`, and is imaged anew with its calendar behind. It deletes `k`, and
tries to sync while the region's newest slot is damaged. That survey has no highest time, and yet
makes the delete final. Once the slot is put back, the delete loses to the add that it followed, and
`k` returns. Needs faketime.

Right: `k` is gone on the tablet and in the cloud.
"""

import os
import shutil
import zlib

import numpy as np
from boots import faketime_library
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
    node = cloud(rig, r="share")
    tablet = rig.tablet("t", node.url)
    assert add(tablet, "k", "k") == 200
    tablet.sync()
    close(tablet)
    shutil.rmtree(rig.dir / "t")
    set_calendar(tablet, "-3000d")
    tablet.start()
    close(node)
    slot = max((rig.dir / "store/regions/r/slots").iterdir())
    sound = slot.read_bytes()
    if not CONTROL:
        damaged = bytearray(sound)
        damaged[len(damaged) // 2] ^= 1
        slot.write_bytes(damaged)
    node.start()
    assert delete(tablet, "t/k") == 200
    status_of(lambda: tablet.sync(4))
    slot.write_bytes(sound)
    node.restart()
    overruled = tablet.sync(60)["overruled_writes"]
    is_shown, is_in_cloud = bool(found(tablet, "t/k")), record(node, "r", "t/k") is not None
    print(
        f"the deleted capture is on the tablet: {is_shown}; in the cloud: {is_in_cloud}; "
        f"overruled: {overruled}"
    )
    return is_shown or is_in_cloud


staged(main)
