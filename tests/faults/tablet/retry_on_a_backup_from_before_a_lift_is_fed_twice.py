"""A tablet is imaged anew with its calendar years behind. It adds `k` to a region that shares, is
backed up, and syncs, which lifts the add. The backup is restored and syncs. It takes the receipt of
its own lifted add for someone else's overwrite. So `export --device` omits `k`, and a retry of the
add is fed a second time. Needs faketime.

Right: the export has `k`, and the feed has it once.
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


def found(tablet, id_):
    """The tags that a search finds under an id."""
    return [hit["payload"]["v"] for hit in tablet.search(vec(0), 1000)["hits"] if hit["id"] == id_]


def fed(node, region, id_):
    page = node.call("GET", f"/v1/regions/{region}/captures?limit=10000")
    return [capture["payload"]["v"] for capture in page["captures"] if capture["id"] == id_]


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
    tablet, folder = rig.tablet("t", node.url), rig.dir / "t"
    assert add(tablet, "earlier", "e") == 200
    tablet.sync()
    close(tablet)
    shutil.rmtree(folder)
    if not CONTROL:
        set_calendar(tablet, "-3000d")
    tablet.start()
    assert add(tablet, "k", "k") == 200
    close(tablet)
    shutil.copytree(folder, rig.dir / "backup")
    tablet.start()
    tablet.sync()
    close(tablet)
    shutil.rmtree(folder)
    (rig.dir / "backup").rename(folder)
    tablet.start()
    tablet.sync()
    assert found(tablet, "t/k") == ["k"]
    close(tablet)
    rig.cli("export", "--device", folder, rig.dir / "out.jsonl")
    is_exported = '"t/k"' in (rig.dir / "out.jsonl").read_text()
    tablet.start()
    add(tablet, "k", "k")
    tablet.sync()
    times = len(fed(node, "r", "t/k"))
    print(f"the export has k: {is_exported}; after a retry the feed has it {times} times")
    return not is_exported or times != 1


staged(main)
