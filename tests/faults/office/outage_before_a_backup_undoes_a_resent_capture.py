"""A machine is down for a while, which the store's time doesn't count. Soon after, the back office
deletes a capture, a backup is made, and the tablet captures that key again. The store is lost.

The tablet's last reply seems to fall within the outage, as it would if a snapshot had been put back
there. The delete would then count as later than the resend.

Right: no node has served on a backup, so all its writes came first, and the new capture stays.
Needs unshare.
"""

import time

from boots import add, boot, close, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, backup = rig.dir / "live", rig.dir / "backup"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "x", "first")
    tablet.sync(60)
    close(node)
    time.sleep(15)
    boot(rig, node)
    node.delete("r", ["t/x"])
    tablet.sync(60)
    rig.cli("backup", "--store", live, backup)
    add(tablet, "x", "second")
    tablet.sync(60), tablet.sync(60)

    close(node)
    rig.cli("restore", "--store", backup, "--accept-loss")
    node.args[node.args.index(str(live))] = str(backup)
    node.start()
    tablet.sync(60)
    answers = [found(node, "/v1/regions/r/search"), found(tablet)]
    print(f"after the restore, the cloud and the tablet have {answers}")
    return answers != [{"t/x": "second"}] * 2


staged(main)
