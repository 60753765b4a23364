"""A snapshot is put back after a reboot or on another machine, and serves before `restore --accept-
loss`. The back office deletes one capture of the lost time and corrects another, and a tablet
applies both.

The store's time lags by the snapshot's whole age. Its writes then seem older than the lost store's
last reply, and the resends undo them. All calendars are right.

Right: "an upgraded tablet's resends undo none of a snapshot's own writes" (CHANGELOG), and a tablet
that has applied a delete never returns that record. CONTROL=1 leaves the reboot out. Needs unshare.
"""

import os
import shutil
import time

from boots import PHOTO, add, boot, close, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, snapshot = rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet, other = rig.tablet("t", node.url), rig.tablet("other", node.url)
    close(node)
    shutil.copytree(live, snapshot)
    node.start()
    time.sleep(15)
    add(tablet, "x", "as captured"), add(tablet, "y", "as captured")
    tablet.sync(60), tablet.sync(60)

    node.kill()
    shutil.rmtree(live), shutil.rmtree(node.args[node.args.index("--cache") + 1])
    snapshot.rename(live)
    time.sleep(3)
    node.start() if os.environ.get("CONTROL") else boot(rig, node)
    corrected = {"id": "t/y", "vector": PHOTO, "payload": "corrected"}
    node.change("r", delete=["t/x"], upsert=[corrected])
    right = {"t/y": "corrected"}
    other.sync(60)
    assert found(other) == right

    close(node)
    rig.cli("restore", "--store", live, "--accept-loss")
    node.start()
    tablet.sync(60), other.sync(60)
    print(f"the other tablet finds {found(other)}; right is {right}")
    return found(other) != right


staged(main)
