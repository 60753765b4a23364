"""A tablet whose calendar is a minute fast adds a capture. Its folder is backed up, and it syncs,
which dates the capture a minute back. A `restore --accept-loss` loses the date. The tablet
sends the capture again, but leaves the date for a later survey. The folder is put back, and
takes its capture for a minute later than the cloud has it. The back office deletes the capture,
and the tablet goes on finding it. Needs faketime and unshare.

Right: once a tablet has named a version that has a delete, it never returns that record again.
"""

import os
import shutil

from boots import add, boot, close, found
from bucket import node_on, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "new"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    close(tablet)
    rig.cli("backup", "--store", live, new)
    boot(rig, tablet, "+60")
    add(tablet, "k", "rejected")
    close(tablet)
    shutil.copytree(rig.dir / "t", rig.dir / "copy")
    tablet.start(), tablet.sync()
    close(tablet)
    if not CONTROL:
        close(node)
        rig.cli("restore", "--store", new, "--accept-loss")
        node.args[node.args.index(str(live))] = str(new)
        node.start(), tablet.start(), tablet.sync(), close(tablet)
    shutil.rmtree(rig.dir / "t")
    (rig.dir / "copy").rename(rig.dir / "t")
    tablet.start(), tablet.sync()
    version = node.change("r", delete=["t/k"])
    tablet.sync(), close(tablet), tablet.start()
    assert tablet.sync()["versions"]["r"] >= version
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}")
    return not here == there == {}


staged(main)
