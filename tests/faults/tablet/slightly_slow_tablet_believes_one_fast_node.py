"""A tablet whose calendar is ten seconds slow takes one fast node's time for the true one.

It deletes a capture offline and is mislaid. Its replacement captures that key anew, and the cloud
confirms it. The node's calendar then goes an hour fast, while the store's time stays right. The
tablet turns up, with no reboot. It is behind both clocks, so it takes the later. Its old delete is
dated an hour ahead, and ends the replacement's capture. Needs faketime.

Right: a node's wrong calendar is outvoted, and a lost tablet's old writes don't beat its
replacement's. With CONTROL=1 the tablet's calendar is right, and the node's is still fast.
"""

import os
import time
from pathlib import Path

from bucket import node_on, staged, vectors

PHOTO = vectors(1, seed=1)[0]


def close(server):
    server.process.terminate()
    server.process.wait()


def restart(server, calendar):
    close(server)
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    server.prefix = ["env", f"LD_PRELOAD={library}", f"FAKETIME={calendar}"]
    server.prefix += ["FAKETIME_DONT_FAKE_MONOTONIC=1"]
    # A kill would leave faketime's files in /dev/shm.
    server.kill = lambda: close(server)
    server.start()


def add(tablet, note):
    tablet.call("POST", "/v1/add", {"records": [{"key": "k", "vector": PHOTO, "payload": note}]})


def delete(tablet):
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    lost = rig.tablet("t", node.url)
    restart(lost, "+0" if os.environ.get("CONTROL") else "-10")
    add(lost, "old"), lost.sync(), close(lost), lost.start()
    delete(lost), close(lost)
    time.sleep(3)
    new = rig.tablet_on("new", node.url, lost.env["CELLSYNC_TOKEN"], ["--manual-sync"])
    new.sync(), delete(new), add(new, "new"), new.sync()
    restart(node, "+1h")
    lost.start(), lost.sync()
    hits = node.call("POST", "/v1/regions/r/search", {"vector": PHOTO, "k": 10})["hits"]
    found = {hit["id"]: hit["payload"] for hit in hits if hit["id"] != "a"}
    print(f"the cloud finds {found}")
    return found != {"t/k": "new"}


staged(main)
