"""A cloud has had a `restore --accept-loss`, so it stamps the writes of a 0.2.0 tablet with a high
time. Such a tablet adds two captures, and the cloud is backed up. The tablet corrects one, deletes
the other, syncs, is upgraded, and syncs. Its converted writes keep their numbers, 3 to 5, as their
times, and those are now final. The store is lost, and is restored from the backup. The tablet sends
the three writes again, and they lose to the two adds that they followed. The correction is gone
from the tablet and the region, and both old captures are back.

Right: a write beats every write that its writer knew of, so only the correction is left. CONTROL=1
has the tablet run this release throughout.
"""

import os
import shutil

from bucket import staged, vectors
from rig import binary

CONTROL = bool(os.environ.get("CONTROL"))
OLD = os.environ["CELLSYNC_0_2_0_BIN"]


def stop(server):
    server.process.terminate()
    server.process.wait()


def run(tablet, program, empty=False):
    """Starts the tablet again with another program, and perhaps on an empty folder."""
    stop(tablet)
    if empty:
        shutil.rmtree(tablet.args[3])
    tablet.args[0] = program
    tablet.start()


def add(tablet, key, number):
    tablet.add(vectors(1, seed=number), key=key, payload={"n": number})


def captures(tablet):
    records = tablet.call("POST", "/v1/list", {"own_captures": True})["records"]
    return {record["id"]: record["payload"]["n"] for record in records}


def cloud_with(rig, mode, regions="a"):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 32, "metric": "cosine"})
    for region in regions:
        node.call("PUT", f"/v1/regions/{region}", {"captures": mode})
        node.upsert(region, ["x"], vectors(1))
    return node


def restore(rig, node, store):
    stop(node)
    rig.cli("restore", "--store", rig.dir / store, "--accept-loss")
    node.args[3] = str(rig.dir / store)
    node.start()


def main(rig, _):
    node = cloud_with(rig, "share")
    tablet = rig.tablet("t", node.url, "a")
    run(tablet, binary() if CONTROL else OLD, empty=True)
    rig.cli("backup", "--store", rig.dir / "store", rig.dir / "moved")
    restore(rig, node, "moved")  # as the changelog asks of a store that was moved by `backup`

    add(tablet, "corrected", 1)
    add(tablet, "deleted", 2)
    tablet.sync()
    rig.cli("backup", "--store", rig.dir / "moved", rig.dir / "backup")
    tablet.call("POST", "/v1/delete", {"ids": ["t/corrected", "t/deleted"]})
    add(tablet, "corrected", 3)
    tablet.sync()
    run(tablet, binary())
    tablet.sync()
    assert captures(tablet) == {"t/corrected": 3}

    restore(rig, node, "backup")
    tablet.sync()
    in_cloud = node.call("GET", "/v1/regions/a/records/t%2Fcorrected")["payload"]["n"]
    print(
        f"the tablet has {captures(tablet)}, and the cloud's t/corrected is {in_cloud}; right is "
        f"only t/corrected, 3"
    )
    return captures(tablet) != {"t/corrected": 3} or in_cloud != 3


staged(main)
