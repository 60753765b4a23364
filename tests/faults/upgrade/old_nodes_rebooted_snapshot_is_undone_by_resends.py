"""A node of 0.4.0 confirms two captures. A snapshot from before them is put back after a reboot,
and serves before `restore --accept-loss`. The back office deletes one of the ids there.

The store's time lags by the snapshot's age, and that node told the tablet no slot's date. So the
delete seems older than the captures, and their resend undoes it. All calendars are right.

Right: the deleted record stays so. CONTROL=1 leaves the reboot out. Needs unshare.
"""

import os
import shutil
import time

from boots import add, boot, close, found
from bucket import staged, vectors
from frozen import old_node
from rig import binary


def main(rig, _):
    node, live, snapshot = old_node(rig, "0.4.0"), rig.dir / "store", rig.dir / "snapshot"
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    close(node), shutil.copytree(live, snapshot), node.start()
    time.sleep(15)
    add(tablet, "x", "deleted"), add(tablet, "y", "kept")
    tablet.sync(60), tablet.sync(60)

    node.kill()
    shutil.rmtree(live), shutil.rmtree(node.args[node.args.index("--cache") + 1])
    snapshot.rename(live)
    time.sleep(3)
    node.args[0] = binary()
    node.start() if os.environ.get("CONTROL") else boot(rig, node)
    node.change("r", delete=["t/x"])

    close(node)
    rig.cli("restore", "--store", live, "--accept-loss")
    node.start(), tablet.sync(60)
    in_cloud = found(node, "/v1/regions/r/search")
    print(f"the cloud has {in_cloud}")
    return in_cloud != {"t/y": "kept"}


staged(main)
