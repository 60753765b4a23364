"""After `restore --accept-loss`, a tablet of 0.2.0 sends captures, which get the restore's time. It
deletes one and corrects another, and is upgraded before it has sent those writes.

Right: the later writes win.
"""

from boots import close, delete
from bucket import staged
from frozen import old_tablet, thaw
from numbered import add_all, cloud_with, differs, searched, shared


def past(rig):
    node = cloud_with(rig, "share")
    tablet = old_tablet(rig, node, "0.2.0", region="a")
    close(node)
    rig.cli("restore", "--store", rig.dir / "store", "--accept-loss")
    node.start()
    add_all(tablet, kept=1, deleted=2, corrected=3)
    tablet.sync()
    delete(tablet, "deleted"), delete(tablet, "corrected")
    add_all(tablet, corrected=4)


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    tablet = thawed.tablet(node)
    tablet.sync()
    return differs(([searched(tablet), shared(node)], [{"kept": 1, "corrected": 4}] * 2))


staged(main)
