"""A tablet with no clock battery starts each boot at its image's date, some months ago. It is
erased. Offline, ten minutes after a boot, it deletes one old capture and corrects another. It
is rebooted and syncs at once, with its calendar still months behind. Both writes lose to the
captures that they replace. Needs faketime and unshare.

Right: an erased tablet's new writes beat its older ones, even if its calendar is behind.
"""

import os
import shutil

from boots import add, boot, close, delete, found
from bucket import node_on, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "gone", "old"), add(tablet, "fixed", "old"), tablet.sync()
    close(tablet)
    shutil.rmtree(rig.dir / "t")
    boot(rig, tablet, None if CONTROL else "@2025-06-01 00:10:00")
    delete(tablet, "gone"), delete(tablet, "fixed"), add(tablet, "fixed", "new")
    close(tablet)
    boot(rig, tablet, None if CONTROL else "@2025-06-01 00:01:00")
    overruled = tablet.sync()["overruled_writes"]
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}; overruled: {overruled}")
    return not here == there == {"t/fixed": "new"}


staged(main)
