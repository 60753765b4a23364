"""A node's calendar is fast after a reboot, and dates a delete ahead. A snapshot is taken, and the
calendar is set right. A tablet applies the delete and captures that key again. The store is lost,
and the snapshot is restored with `--accept-loss`.

The delete is dated after the tablet's last reply, as a rebooted snapshot's own would be. Its date
is before the restore in one case, and after it in the other.

Right: no node has served on the snapshot, so the new capture stays. Needs faketime and unshare.
"""

import shutil
import time

from boots import add, boot, close, found
from bucket import node_on, staged, vectors


def case(rig, lead_s, waits):
    live, snapshot = (rig.dir / f"{it}-{lead_s}" for it in ("live", "snapshot"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    tablet = rig.tablet_on(f"t-{lead_s}", node.url, token, ["--manual-sync"])
    add(tablet, "x", "first"), tablet.sync(60)
    close(node), boot(rig, node, f"+{lead_s}")
    node.delete("r", ["t/x"])
    dated = time.time() + lead_s
    close(node), shutil.copytree(live, snapshot), boot(rig, node)
    tablet.sync(60)
    add(tablet, "x", "second"), tablet.sync(60)

    close(node)
    if waits:
        time.sleep(max(0, dated + 1 - time.time()))
    rig.cli("restore", "--store", snapshot, "--accept-loss")
    node.args[node.args.index(str(live))] = str(snapshot)
    node.start(), tablet.sync(60), tablet.sync(60)
    answers = [found(node, "/v1/regions/r/search"), found(tablet)]
    print(f"{lead_s} s fast: the cloud and the tablet have {answers}")
    return answers != [{"t/x": "second"}] * 2


staged(lambda rig, _: any([case(rig, 20, waits=True), case(rig, 3600, waits=False)]))
