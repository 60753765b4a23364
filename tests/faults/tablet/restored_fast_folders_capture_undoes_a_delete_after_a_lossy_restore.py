"""A new tablet whose calendar is two hours fast makes a capture, and its folder is backed up before
its first sync. It then sends the capture, and the back office deletes it. The store is lost, and
the operator repeats the delete after `restore --accept-loss`.

The folder is put back, and starts after a reboot that has set its calendar right. The capture's
date went with the store, so it is dated now, and undoes the delete in silence. Needs faketime and
unshare.

Right: a write beats every write that its writer knew of. CONTROL=1 has a right calendar throughout.
"""

import os
import shutil

from boots import add, boot, close, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, backup, folder, copy = (rig.dir / name for name in ("live", "backup", "t", "copy"))
    calendar = None if os.environ.get("CONTROL") else "+2h"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, backup)
    close(tablet), shutil.rmtree(folder), boot(rig, tablet, calendar)
    add(tablet, "x", "deleted")
    close(tablet), shutil.copytree(folder, copy), boot(rig, tablet, calendar)
    tablet.sync(60)
    node.change("r", delete=["t/x"])

    close(node), rig.cli("restore", "--store", backup, "--accept-loss")
    node.args[node.args.index(str(live))] = str(backup)
    node.start(), node.change("r", delete=["t/x"])
    close(tablet), shutil.rmtree(folder), copy.rename(folder), boot(rig, tablet)
    tablet.sync(60)
    in_cloud = found(node, "/v1/regions/r/search")
    print(f"the cloud has {in_cloud}, and the tablet {found(tablet)}")
    return bool(in_cloud or found(tablet))


staged(main)
