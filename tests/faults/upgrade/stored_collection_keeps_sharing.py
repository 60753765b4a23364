"""A collection that 0.5.0 made has logged no mode, and shares. A new one holds.

Right: after the upgrade its regions share, and so does one that it makes then. A cloud that 0.5.0
began and never wrote to holds. It needs release 0.5.0 in CELLSYNC_0_5_0_BIN.
"""

import shutil

from boots import close
from bucket import node_on, staged, vectors
from frozen import old_node


def modes_after_an_upgrade(rig, regions):
    node = old_node(rig, "0.5.0")
    for region in regions:
        node.upsert(region, ["a"], vectors(1))
    close(node)
    node = node_on(rig, rig.dir / "store")
    node.upsert("later", ["a"], vectors(1))
    modes = [node.call("GET", f"/v1/regions/{it}")["captures"] for it in [*regions, "later"]]
    close(node), shutil.rmtree(rig.dir / "store")
    return modes


def main(rig, _):
    stored, blank = modes_after_an_upgrade(rig, ["earlier"]), modes_after_an_upgrade(rig, [])
    print(f"the stored collection's regions: {stored}; the blank cloud's: {blank}")
    return (stored, blank) != (["share", "share"], ["hold"])


staged(main)
