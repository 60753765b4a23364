"""A tablet of 0.2.0 has a shared capture in region a. It is imaged again, is given b and a, and is
upgraded, which makes it forget that a was its first region. Still offline, the app retries the add,
and then deletes the id. The delete succeeds, but searches go on returning the record until the next
sync.

Right: once its own delete has returned, a tablet never returns the record. CONTROL=1 stays on
0.2.0.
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
    node = cloud_with(rig, "share", "ab")
    tablet = rig.tablet("t", node.url, "a")
    run(tablet, OLD, empty=True)
    add(tablet, "k", 1)
    tablet.sync()
    tablet.env["CELLSYNC_TOKEN"] = node.call(
        "POST", "/v1/devices", {"devices": [{"name": "t", "regions": ["b", "a"], "replace": True}]}
    )["tokens"][0]
    run(tablet, OLD, empty=True)
    tablet.sync()

    run(tablet, OLD if CONTROL else binary())
    status_of(lambda: add(tablet, "k", 1))
    delete = status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": ["t/k"]}))
    is_returned = "t/k" in tablet.ids(vectors(1, seed=1)[0])
    print(f"the delete: {delete}; the record is returned after it: {is_returned}")
    return is_returned


staged(main)
