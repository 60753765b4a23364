"""A node of 0.4.0 is rebooted with a fast calendar, and dates a delete ahead. A snapshot is taken,
and the calendar is set right. A tablet of this release applies the delete and captures that key
again. The store is lost, and the snapshot is restored with `--accept-loss` once that date has come.

That node told the tablet no slot's date, so the delete once passed for the snapshot's own.

Right: no node has served on the snapshot, so the new capture stays. Needs faketime and unshare.
"""

import shutil
import time

from boots import add, boot, close, found
from bucket import staged, vectors
from frozen import old_node
from rig import binary

LEAD_S = 20


def main(rig, _):
    node, snapshot = old_node(rig, "0.4.0"), rig.dir / "snapshot"
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet_on(
        "t", node.url, rig.cli("enroll", "t", "--region", "r"), ["--manual-sync"]
    )
    add(tablet, "x", "first"), tablet.sync(60)
    close(node), boot(rig, node, f"+{LEAD_S}")
    node.delete("r", ["t/x"])
    dated = time.time() + LEAD_S
    close(node), shutil.copytree(rig.dir / "store", snapshot), boot(rig, node)
    tablet.sync(60)
    add(tablet, "x", "second"), tablet.sync(60)

    close(node), time.sleep(max(0, dated + 1 - time.time()))
    rig.cli("restore", "--store", snapshot, "--accept-loss")
    node.args[0], node.args[3] = binary(), str(snapshot)
    node.start(), tablet.sync(60), tablet.sync(60)
    answers = [found(node, "/v1/regions/r/search"), found(tablet)]
    print(f"the cloud and the tablet have {answers}")
    return answers != [{"t/x": "second"}] * 2


staged(main)
