"""A tablet of 0.3.0 whose calendar is two hours fast sends a capture, and the store is lost. After
`restore --accept-loss` the back office deletes that id, and the tablet is upgraded before it next
syncs.

The capture keeps the time that 0.3.0 gave it, which is above the restore's. The folder has no reply
of the lost store to show that it is a resend, so it undoes the delete in silence. Needs faketime
and unshare.

Right: a confirmed delete beats a capture that is merely sent again.
"""

import shutil

from boots import add, boot, close, found
from bucket import node_on, staged, vectors
from frozen import ahead, old_tablet, thaw

FAST_S = 2 * 3600


def past(rig):
    node = rig.node()
    node.upsert("r", ["a"], vectors(1))
    tablet = old_tablet(rig, node, "0.3.0")
    rig.cli("backup", "--store", rig.dir / "store", rig.dir / "backup")
    close(tablet), shutil.rmtree(rig.dir / "t"), boot(rig, tablet, ahead(FAST_S))
    add(tablet, "x", "deleted"), tablet.sync(60)


def main(rig, _):
    thawed, backup = thaw(rig, past), rig.dir / "backup"
    rig.cli("restore", "--store", backup, "--accept-loss")
    node = node_on(rig, backup)
    node.change("r", delete=["t/x"])
    # The frozen folder is first opened under the fast calendar.
    tablet = thawed.tablet(node, folder="unused")
    close(tablet)
    tablet.args[3] = str(rig.dir / "t")
    boot(rig, tablet, ahead(FAST_S)), tablet.sync(60)
    in_cloud = found(node, "/v1/regions/r/search")
    print(f"the cloud has {in_cloud}, and the tablet {found(tablet)}")
    return bool(in_cloud or found(tablet))


staged(main)
