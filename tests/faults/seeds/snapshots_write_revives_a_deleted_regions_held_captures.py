"""After `restore --lost-store`, a tablet finds the held captures that the deletion of their region
had ended.

This was a known issue, with the cause of the simulator's seeds 4109558 and 7310223. A
tablet sends five held captures, and a snapshot is taken. The region is deleted and made again. A
node starts on the snapshot, and takes one write to that region before the restore. To spare that
write, the restore turns the deletion into a delete of each id. It lists the records and the later
writes, but not the snapshot's held captures.

Right: the tablet finds none of the five.
"""

import os
import shutil

import numpy as np
from bucket import staged
from rig import unit

CONTROL = bool(os.environ.get("CONTROL"))
vectors = unit(np.random.default_rng(6).normal(size=(6, 8)))


def main(rig, _):
    store, snapshot, lost = (rig.dir / name for name in ("store", "snapshot", "lost"))
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    for region in "rs":
        node.call("PUT", f"/v1/regions/{region}", {"captures": "hold"})
    tablet = rig.tablet("t", node.url)
    ids = set(tablet.add(vectors[:5]))
    tablet.sync(30)
    node.pause()
    shutil.copytree(store, snapshot)
    node.pause(False)

    rig.cli("reassign", "t", "--region", "s")
    tablet.sync(30)
    cursor = node.call("GET", "/v1/regions/r/captures")["next"]
    node.call("POST", "/v1/regions/r/captures/ack", {"cursor": cursor})
    node.call("DELETE", "/v1/regions/r")
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    rig.cli("reassign", "t", "--region", "r")
    tablet.sync(30)
    assert not ids & set(tablet.ids(vectors[0]))

    tablet.kill()
    node.kill()
    store.rename(lost)
    snapshot.rename(store)
    shutil.rmtree(rig.dir / "node0")
    node.start()
    if not CONTROL:
        node.upsert("r", ["new"], vectors[5:])
    node.kill()
    rig.cli("restore", "--store", store, "--lost-store", lost)
    node.start()
    tablet.start()
    assert tablet.sync(30)["regions"] == ["r"]
    back = ids & set(tablet.ids(vectors[0]))
    print(f"after the restore the tablet finds {len(back)} of the deleted region's 5 held captures")
    return bool(back)


staged(main)
