"""A tablet's capture is confirmed, and survives a `restore --accept-loss` that loses none of its
writes. Later an older snapshot, which lacks the capture, serves and takes a delete of its id. It is
then restored with `--accept-loss` too.

The tablet counts the capture as lost by the first restore. That one lost no confirmed write, so the
resend names no time of the lost store, and undoes the snapshot's delete.

Right: "where a resent write would undo a later admin write, that one is logged again". CONTROL=1
leaves the first restore out.
"""

import os
import shutil
import time

from boots import add, close, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, snapshot = rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet, other = rig.tablet("t", node.url), rig.tablet("other", node.url)
    close(node), shutil.copytree(live, snapshot), node.start()
    add(tablet, "x", "deleted"), tablet.sync(60)
    if not os.environ.get("CONTROL"):
        close(node), rig.cli("restore", "--store", live, "--accept-loss"), node.start()
    tablet.sync(60)

    close(node), shutil.rmtree(live), shutil.rmtree(node.log.with_suffix(""))
    snapshot.rename(live), time.sleep(2), node.start()
    node.change("r", delete=["t/x"]), other.sync(60)
    close(node), rig.cli("restore", "--store", live, "--accept-loss"), node.start()
    tablet.sync(60), other.sync(60)
    print(f"the other tablet finds {found(other)}")
    return bool(found(other))


staged(main)
