"""After a reboot, or one start under a fast calendar, `restore --accept-loss` loses a capture.

The back office deletes a capture, a snapshot of the store is taken, and the tablet captures that
key again. The store is lost, and the snapshot is restored before any node starts on it. The earlier
outage passes for the parting, so the older delete beats the resend, on the tablet too.

Right: no node has served on the snapshot, so all its writes came first, and the new capture stays,
as in 0.4.0. CONTROL=1 restarts the node with no reboot and a right calendar. Needs unshare.
"""

import os
import shutil
import time

from boots import add, boot, close, faketime_library, found
from bucket import node_on, staged, vectors

CONTROL = os.environ.get("CONTROL")


def reboot(rig, node):
    close(node)
    time.sleep(20)
    node.start() if CONTROL else boot(rig, node)


def start_once_a_year_ahead(_, node):
    close(node)
    if not CONTROL:
        node.prefix = ["env", f"LD_PRELOAD={faketime_library()}", "FAKETIME=+365d"]
        node.prefix += ["FAKETIME_DONT_FAKE_MONOTONIC=1"]
    node.start()
    close(node)
    node.prefix = []
    node.start()


def case(rig, fault):
    live, snapshot = (rig.dir / f"{it}-{fault.__name__}" for it in ("live", "snapshot"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    tablet = rig.tablet_on(fault.__name__, node.url, token, ["--manual-sync"])
    fault(rig, node)
    add(tablet, "x", "first")
    tablet.sync(60)
    node.delete("r", ["t/x"])
    tablet.sync(60)
    node.pause()
    shutil.copytree(live, snapshot)
    node.pause(False)
    add(tablet, "x", "second")
    tablet.sync(60), tablet.sync(60)
    assert found(node, "/v1/regions/r/search") == {"t/x": "second"}

    close(node)
    rig.cli("restore", "--store", snapshot, "--accept-loss")
    node.args[node.args.index(str(live))] = str(snapshot)
    node.start()
    tablet.sync(60), tablet.sync(60)
    answers = [found(node, "/v1/regions/r/search"), found(tablet)]
    print(f"{fault.__name__}: the cloud and the tablet have {answers}")
    return answers != [{"t/x": "second"}] * 2


staged(lambda rig, _: any([case(rig, reboot), case(rig, start_once_a_year_ahead)]))
