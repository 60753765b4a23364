"""A tablet on this release has corrected a held capture, which takes a delete. The tablet is
replaced by a spare that still runs 0.2.0, under the same name. During its first download the spare
captures that key anew and uploads it, and is then upgraded. When the download ends, the receipt of
the old delete ends the new capture.

Right: the capture stays. CONTROL=1 has the spare run this release from the start.
"""

import os
import shutil

from bucket import staged, vectors
from rig import binary, status_of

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
    node.upsert("a", [f"r{i}" for i in range(5000)], vectors(5000))
    tablet = rig.tablet("t", node.url, "a")
    add(tablet, "pole-17", 1)
    tablet.call("POST", "/v1/delete", {"ids": ["t/pole-17"]})
    add(tablet, "pole-17", 2)
    tablet.sync()

    tablet.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "t", "--region", "a", "--replace")
    run(tablet, binary() if CONTROL else OLD, empty=True)
    add(tablet, "pole-17", 3)
    status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 30_000}))
    status = tablet.status()
    assert status["pending"] == 0
    assert not status["complete"]
    run(tablet, binary())
    assert captures(tablet) == {"t/pole-17": 3}
    status = tablet.sync()
    print(
        f"the tablet has {captures(tablet)}, with complete {status['complete']} and "
        f"{status['overruled_writes']} overruled; right is t/pole-17, 3"
    )
    return captures(tablet) != {"t/pole-17": 3}


staged(main)
