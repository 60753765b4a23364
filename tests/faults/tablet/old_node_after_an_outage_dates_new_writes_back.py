"""The machine of a cloud of 0.4.0 on a folder is off for ten seconds, so the store's time lags by
that for good. A tablet must not count the store's time twice.
A tablet deletes a capture offline and is mislaid. Its replacement syncs and corrects the
capture, which gets the store's time. The first tablet turns up, and its older delete ends the
correction. Every calendar is right. Needs unshare and CELLSYNC_0_4_0_BIN.

Right: with right calendars, one name's writes take effect in the order in which they were made.
"""

import os
import shutil
import time

from boots import add, boot, close, delete, found
from bucket import node_on, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    close(node)
    shutil.rmtree(rig.dir / "store")
    shutil.rmtree(node.args[node.args.index("--cache") + 1])
    node.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]
    node.start()
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    lost = rig.tablet_on("lost", node.url, token, ["--manual-sync"])
    add(lost, "k", "old"), lost.sync()
    if not CONTROL:
        close(node)
        time.sleep(10)
        boot(rig, node)
    lost.restart()
    spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
    spare.sync()
    delete(lost, "k")
    time.sleep(3)
    delete(spare, "k"), add(spare, "k", "new"), spare.sync()
    lost.sync(), spare.sync()
    here, there = found(spare), found(node, "/v1/regions/r/search")
    print(f"the replacement finds {here}, and the cloud {there}")
    return not here == there == {"t/k": "new"}


staged(main)
