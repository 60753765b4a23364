"""A tablet corrects a capture, and its folder is backed up. It uploads the correction, which the
back office deletes. The cloud goes back to an earlier backup with `--accept-loss`, and the back
office repeats its delete. The folder is put back. Its correction is lifted over the floor, and
the deleted record is back in the cloud. All calendars are right.

Right: after such a restore, a repeated delete beats what tablets send again.
"""

import os
import shutil

from boots import add, close, delete, found
from bucket import node_on, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "new"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", "old"), tablet.sync()
    rig.cli("backup", "--store", live, new)
    delete(tablet, "k"), add(tablet, "k", "rejected")
    close(tablet)
    shutil.copytree(rig.dir / "t", rig.dir / "copy")
    tablet.start(), tablet.sync()
    node.change("r", delete=["t/k"])
    close(tablet), close(node)
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    node.change("r", delete=["t/k"])
    if not CONTROL:
        shutil.rmtree(rig.dir / "t")
        (rig.dir / "copy").rename(rig.dir / "t")
    tablet.start(), tablet.sync()
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}")
    return not here == there == {}


staged(main)
