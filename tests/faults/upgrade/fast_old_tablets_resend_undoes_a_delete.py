"""A tablet of 0.3.0 whose calendar is two hours fast sends a capture, and the store is lost. After
`restore --accept-loss` the back office deletes that id, and the tablet is upgraded before it next
syncs.

The capture keeps the time that 0.3.0 gave it, which is above the restore's. The folder has no reply
of the lost store to show that it is a resend, so it undoes the delete in silence. Needs faketime
and unshare.

Right: a confirmed delete beats a capture that is merely sent again. With CONTROL=1 the tablet is
upgraded, and syncs, before the store is lost.
"""

import os
import shutil

from boots import add, boot, close, found
from bucket import node_on, staged, vectors
from rig import binary


def main(rig, _):
    live, backup = rig.dir / "live", rig.dir / "backup"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, backup)

    def run(release):
        close(tablet)
        tablet.args[0] = release
        boot(rig, tablet, "+2h")

    close(tablet), shutil.rmtree(rig.dir / "t"), run(os.environ["CELLSYNC_0_3_0_BIN"])
    add(tablet, "x", "deleted"), tablet.sync(60)
    if os.environ.get("CONTROL"):
        run(binary()), tablet.sync(60)

    close(node), rig.cli("restore", "--store", backup, "--accept-loss")
    node.args[node.args.index(str(live))] = str(backup)
    node.start(), node.change("r", delete=["t/x"])
    run(binary()), tablet.sync(60)
    in_cloud = found(node, "/v1/regions/r/search")
    print(f"the cloud has {in_cloud}, and the tablet {found(tablet)}")
    return bool(in_cloud or found(tablet))


staged(main)
