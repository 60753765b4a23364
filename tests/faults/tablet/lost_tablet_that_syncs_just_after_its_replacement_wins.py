"""A node's calendar is five minutes slow, and the store's time has missed a reboot of a second.
A tablet whose calendar is five seconds fast captures a key offline. Its replacement captures that
key later and syncs, and the first tablet syncs straight afterwards. Its older capture wins.

Right: the later write wins. With CONTROL=1 three seconds pass between the two syncs. Needs faketime
and unshare.
"""

import os
import time

from boots import add, boot, close, found
from bucket import node_on, staged, vectors


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    close(node), time.sleep(1), boot(rig, node, "-5m")
    lost = rig.tablet_on("lost", node.url, token, ["--manual-sync"])
    close(lost), boot(rig, lost, "+5")
    add(lost, "x", "synced"), lost.sync(60)
    close(lost), lost.start()
    add(lost, "k", "old")
    time.sleep(15)
    spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
    spare.sync(60), add(spare, "k", "new"), spare.sync(60)
    time.sleep(3 if os.environ.get("CONTROL") else 0)
    lost.sync(60), spare.sync(60)
    print(f"the replacement finds {found(spare)}; listed: {rig.cli('conflicts', '--region', 'r')}")
    return found(spare).get("t/k") != "new"


staged(main)
