"""The store's time is right, and a node's calendar is five minutes slow. A tablet whose calendar is
five seconds fast captures a key offline, and is lost. Its replacement captures that key later, and
syncs. The node restarts, and the first tablet turns up. Its older capture must not win.

Right: the later write wins, as the tablet's calendar bears the store's time out to five seconds,
and its steady clock has run throughout. With CONTROL=1 the node's calendar is right. Needs faketime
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
    close(node), boot(rig, node, None if os.environ.get("CONTROL") else "-5m")
    lost = rig.tablet_on("lost", node.url, token, ["--manual-sync"])
    close(lost), boot(rig, lost, "+5")
    add(lost, "x", "synced"), lost.sync(60)
    close(lost), lost.start()
    add(lost, "k", "old")
    time.sleep(15)
    spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
    spare.sync(60), add(spare, "k", "new"), spare.sync(60)
    # An earlier return meets lost_tablet_that_syncs_just_after_its_replacement_wins.py.
    time.sleep(3)
    close(node), node.start()
    lost.sync(60), spare.sync(60)
    print(f"the replacement finds {found(spare)}")
    return found(spare).get("t/k") != "new"


staged(main)
