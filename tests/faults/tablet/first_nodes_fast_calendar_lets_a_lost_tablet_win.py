"""A cloud is begun on a node whose calendar is a day fast. The store's time starts from that, so
the one wrong clock has two votes of three, and a tablet with a right calendar dates its
captures a day ahead. The node's calendar is set right. Later the tablet deletes a capture
offline and is mislaid, and its replacement corrects that capture. The tablet turns up, and its
older delete is dated above the correction and ends it. Needs faketime and unshare.

Right: one wrong clock is outvoted, and a lost tablet's old writes don't beat its replacement's.
"""

import os
import time

from boots import add, boot, close, delete, found
from bucket import node_on, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    close(node)
    node.discard_cloud()
    boot(rig, node, None if CONTROL else "+1d")
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    lost = rig.tablet_on("lost", node.url, token, ["--manual-sync"])
    add(lost, "k", "old"), lost.sync()
    close(node)
    boot(rig, node)
    lost.sync()
    lost.restart()
    delete(lost, "k")
    time.sleep(3)
    spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
    spare.sync()
    delete(spare, "k"), add(spare, "k", "new"), spare.sync()
    lost.sync(), spare.sync()
    here, there = found(spare), found(node, "/v1/regions/r/search")
    print(f"the replacement finds {here}, and the cloud {there}")
    return not here == there == {"t/k": "new"}


staged(main)
