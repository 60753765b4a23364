"""A tablet whose calendar is 10 s slow is rebooted, deletes a capture offline and is mislaid.
Its replacement captures that key anew. The node is rebooted with a calendar an hour fast, which
looks like an outage that both the store's time and the tablet have missed. The tablet turns up and
takes the node's time, so its old delete ends the replacement's capture. Needs faketime and unshare.

Right: the conflict is listed whichever write wins, and the capture can be read. With CONTROL=1 the
tablet's calendar is right and the node's is still fast, and the capture must win.
"""

import os
import time

from boots import add, boot, close, delete, is_listed
from bucket import node_on, staged, vectors


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    lost = rig.tablet("t", node.url)
    add(lost, "k", "old"), lost.sync()
    close(lost), boot(rig, lost, None if os.environ.get("CONTROL") else "-10")
    delete(lost, "k")
    time.sleep(3)
    spare = rig.tablet_on("spare", node.url, lost.env["CELLSYNC_TOKEN"], ["--manual-sync"])
    spare.sync(), delete(spare, "k"), add(spare, "k", "new"), spare.sync()
    close(node), boot(rig, node, "+1h")
    lost.sync()
    return not is_listed(rig, node, lost, is_own=False)


staged(main)
