"""A cloud on a folder is down for an hour, which the store's time doesn't count. So is a tablet
with no battery for its clock, which goes on from the time that it saved half a minute before.
It deletes a capture offline and is mislaid. Its replacement captures that key anew. The first
turns up, takes the store's time since its calendar bears that out, and so dates its delete above
all that the cloud has. Needs faketime and unshare.

Right: one wrong calendar is outvoted, and a lost tablet's old writes don't beat its
replacement's. With CONTROL=1 the tablet's calendar is right.
"""

import os
import time

from boots import add, boot, close, delete, found
from bucket import node_on, staged, vectors

RIGHT = "+3600"


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    lost = rig.tablet("t", node.url)
    spare = rig.tablet_on("spare", node.url, lost.env["CELLSYNC_TOKEN"], ["--manual-sync"])
    add(lost, "k", "old"), lost.sync()
    close(lost), close(spare), close(node)
    boot(rig, node, RIGHT), boot(rig, spare, RIGHT)
    boot(rig, lost, RIGHT if os.environ.get("CONTROL") else "-30")
    delete(lost, "k")
    time.sleep(3)
    spare.sync(), delete(spare, "k"), add(spare, "k", "new"), spare.sync()
    lost.sync()
    there = found(node, "/v1/regions/r/search")
    print(f"the cloud finds {there}")
    return there != {"t/k": "new"}


staged(main)
