"""A tablet of 0.2.0 has shared captures in region a. It is imaged again, syncs, and is then given
the regions b and a. It still knows its keys in a: a retry changes nothing, other content is a
conflict, and a delete works. The app is upgraded. The conversion takes only regions whose logs have
writes for former first regions, so until the next sync the tablet has forgotten a. A retry is now a
new capture, which reaches the feed a second time, other content is taken under a used key, and a
delete is refused with 400.

Right: the upgraded tablet answers as it did before. CONTROL=1 syncs once after the upgrade.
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
    for number, key in enumerate(["retried", "reused", "deleted"]):
        add(tablet, key, number)
    tablet.sync()
    run(tablet, OLD, empty=True)
    tablet.sync()
    node.call("PUT", "/v1/devices/t", {"regions": ["b", "a"]})
    tablet.sync()

    run(tablet, binary())
    if CONTROL:
        tablet.sync()
    assert tablet.status()["complete"]
    assert len(captures(tablet)) == 3
    status_of(lambda: add(tablet, "retried", 0))
    reuse = status_of(lambda: add(tablet, "reused", 9))
    delete = status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": ["t/deleted"]}))
    tablet.sync()
    times = sum(id_ == "t/retried" for region in "ab" for id_, _ in node.feed(region))
    print(
        f"the retried capture is in the feeds {times} times; other content under a used key: "
        f"{reuse}; a delete: {delete}"
    )
    return (times, reuse, delete) != (1, 409, 200)


staged(main)
