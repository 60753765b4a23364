"""A tablet sends a capture and corrects it offline, and its app stays open. The store goes back
with `restore --accept-loss` to a backup that has no write of this tablet. The back office moves
the tablet and deletes its region, and the correction is lost with it.

Right: the correction stands, as it does with no restore. With CONTROL=1 the backup has a capture of
another key.
"""

import os

from boots import add, close, delete, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, backup = rig.dir / "live", rig.dir / "backup"
    node = node_on(rig, live)
    for region in "rs":
        node.upsert(region, ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    if os.environ.get("CONTROL"):
        add(tablet, "other", "in the backup"), tablet.sync(60)
    rig.cli("backup", "--store", live, backup)
    add(tablet, "x", "first"), tablet.sync(60)
    delete(tablet, "x"), add(tablet, "x", "corrected")

    close(node), rig.cli("restore", "--store", backup, "--accept-loss")
    node.args[node.args.index(str(live))] = str(backup)
    node.start()
    rig.cli("reassign", "t", "--region", "s"), rig.cli("region", "r", "--delete")
    tablet.sync(60)
    rig.cli("reassign", "t", "--region", "r"), tablet.sync(60)
    print(f"it finds {found(tablet)}, and counts {tablet.status()['overruled_writes']} overruled")
    return found(tablet).get("t/x") != "corrected"


staged(main)
