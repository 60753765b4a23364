"""The machine of a cloud on a folder is off for ten seconds, so the store's time lags by that for
good. A tablet uploads two captures, and is imaged again with a calendar that is a day behind.
Offline it deletes one and corrects the other, and later it syncs in that same open. The median
of the three clocks is the lagging store's, so both writes are dated before the captures, and
lose. Ten seconds stand for all the cloud's outages so far. Needs faketime and unshare.

Right: an erased tablet's new writes beat its older ones, even if its calendar is behind.
"""

import os
import shutil
import time

from boots import add, boot, close, delete, found
from bucket import node_on, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    if not CONTROL:
        close(node)
        time.sleep(10)
        boot(rig, node)
    tablet = rig.tablet("t", node.url)
    add(tablet, "gone", "old"), add(tablet, "fixed", "old"), tablet.sync()
    close(tablet)
    shutil.rmtree(rig.dir / "t")
    boot(rig, tablet, "-1d")
    delete(tablet, "gone"), delete(tablet, "fixed"), add(tablet, "fixed", "new")
    time.sleep(15)
    overruled = tablet.sync()["overruled_writes"]
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}; overruled: {overruled}")
    return not here == there == {"t/fixed": "new"}


staged(main)
