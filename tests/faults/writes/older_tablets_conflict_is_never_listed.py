"""A lost tablet runs 0.4.0, which the cloud supports. It and its replacement each capture `k`. The
replacement's capture is confirmed, and the lost tablet then syncs a later one, which overwrites it.

The conflict is never listed, for the office or for either app, also once the lost tablet has been
upgraded and has synced again. Nothing points to the overwritten capture.

Right: the office's list has the id. With CONTROL=1 the lost tablet runs this release.
It needs the program of 0.4.0 in CELLSYNC_0_4_0_BIN.
"""

import os
import shutil
import time

from boots import add, close, found
from bucket import staged, vectors
from rig import binary
from steps import CONTROL, lines


def main(rig, _):
    node = rig.node()
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    lost, new = (
        rig.tablet_on(name, node.url, token, ["--manual-sync"]) for name in ("lost", "new")
    )
    close(lost), shutil.rmtree(rig.dir / "lost")
    lost.args[0] = binary() if CONTROL else os.environ["CELLSYNC_0_4_0_BIN"]
    lost.start(), lost.sync(60)

    add(new, "k", "the replacement's"), new.sync(60), time.sleep(0.1)
    add(lost, "k", "the lost tablet's"), lost.sync(60)
    close(lost)
    lost.args[0] = binary()
    lost.start(), lost.sync(60)

    status, listed = new.sync(60), [it["id"] for it in lines(rig.cli("conflicts", "--region", "r"))]
    print(
        f"the replacement finds {found(new)} and counts {status['overruled_writes']} overruled "
        f"writes; the office's list is {listed}"
    )
    return listed != ["t/k"]


staged(main)
