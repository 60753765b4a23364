"""A tablet of 0.2.0 uploads a held capture, and is upgraded. Afterwards the back office promotes
the capture, and the tablet syncs. The app repeats the add with the same key and content. The tablet
has the record, yet takes the add as new, so the capture is in the feed twice. Other content under a
promoted key is taken too.

Right: "a promoted capture keeps its key". The retry changes nothing or is a conflict, and other
content is a conflict. CONTROL=1 has this release make the first adds.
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
    tablet = rig.tablet("t", node.url, "a")
    run(tablet, binary() if CONTROL else OLD, empty=True)
    add(tablet, "retried", 1)
    add(tablet, "reused", 2)
    tablet.sync()
    run(tablet, binary())
    tablet.sync()
    assert (
        len(
            node.call("POST", "/v1/regions/a/promote", {"ids": ["t/retried", "t/reused"]})[
                "promoted"
            ]
        )
        == 2
    )
    tablet.sync()
    assert captures(tablet) == {"t/retried": 1, "t/reused": 2}

    retry = status_of(lambda: add(tablet, "retried", 1))
    reuse = status_of(lambda: add(tablet, "reused", 9))
    tablet.sync()
    times = sum(id_ == "t/retried" for id_, _ in node.feed("a"))
    print(
        f"the retry: {retry}, and it is in the feed {times} times; other content under a promoted "
        f"key: {reuse}"
    )
    return (times, reuse) != (1, 409)


staged(main)
