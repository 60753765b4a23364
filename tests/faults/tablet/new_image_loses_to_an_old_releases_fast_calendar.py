"""A tablet of 0.3.0 whose calendar is fast uploads two captures. It is imaged again with this
release and a right calendar. Offline it deletes one capture and corrects the other, and it
syncs only once the fast times have come. Both writes lose. Ten seconds stand for the hours of a
wrong time zone. Needs faketime and unshare.

Right: an erased tablet's new writes beat its older ones, whichever calendar was wrong.
"""

import shutil
import time

from boots import add, boot, close, delete, found
from bucket import staged, vectors
from frozen import ahead, old_tablet, thaw


def past(rig):
    node = rig.node()
    node.upsert("r", ["a"], vectors(1))
    tablet = old_tablet(rig, node, "0.3.0")
    close(tablet)
    shutil.rmtree(rig.dir / "t")
    boot(rig, tablet, ahead(10))
    add(tablet, "gone", "old"), add(tablet, "fixed", "old"), tablet.sync()
    close(tablet)
    shutil.rmtree(rig.dir / "t")


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    tablet = thawed.tablet(node)
    delete(tablet, "gone"), delete(tablet, "fixed"), add(tablet, "fixed", "new")
    time.sleep(11)
    overruled = tablet.sync()["overruled_writes"]
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}; overruled: {overruled}")
    return not here == there == {"t/fixed": "new"}


staged(main)
