"""A tablet on this release deletes a capture, syncs, and goes back to 0.2.0 on an empty folder, as
the manual allows. There it adds that key again, in a region that holds its captures, and it is
later upgraded for good. Whenever it next reads its receipts from the start, here after a restore
that loses nothing, it takes the receipt of the old delete for a later write, because its time is
above the numbers of the converted writes. The confirmed capture leaves its search, though nobody
has deleted it.

Right: the capture stays. CONTROL=1 has the empty folder run this release.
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


def main(rig, _):
    node = cloud_with(rig, "hold")
    tablet = rig.tablet("t", node.url, "a")
    add(tablet, "k", 1)
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    tablet.sync()
    run(tablet, binary() if CONTROL else OLD, empty=True)
    tablet.sync()
    add(tablet, "k", 2)
    tablet.sync()
    run(tablet, binary())
    tablet.sync()
    assert captures(tablet) == {"t/k": 2}

    stop(node)
    rig.cli("backup", "--store", rig.dir / "store", rig.dir / "copy")
    rig.cli("restore", "--store", rig.dir / "copy", "--lost-store", rig.dir / "store")
    node.args[3] = str(rig.dir / "copy")
    node.start()
    tablet.sync()
    status = tablet.sync()
    print(
        f"the tablet has {captures(tablet)}, with complete {status['complete']} and "
        f"{status['overruled_writes']} overruled; right is t/k, 2"
    )
    return captures(tablet) != {"t/k": 2}


staged(main)
