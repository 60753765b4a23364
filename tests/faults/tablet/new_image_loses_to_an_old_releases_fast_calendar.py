"""A tablet of 0.3.0 whose calendar is fast uploads two captures. It is imaged again with this
release and a right calendar. Offline it deletes one capture and corrects the other, and it
syncs only once the fast times have come. Both writes lose. Ten seconds stand for the hours of a
wrong time zone. Needs faketime, unshare and CELLSYNC_0_3_0_BIN.

Right: an erased tablet's new writes beat its older ones, whichever calendar was wrong.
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
    tablet = rig.tablet("t", node.url)

    def image(program, calendar):
        close(tablet)
        shutil.rmtree(rig.dir / "t")
        tablet.args[0] = program
        boot(rig, tablet, calendar)

    image(os.environ["CELLSYNC_0_3_0_BIN"], None if CONTROL else "+10")
    add(tablet, "gone", "old"), add(tablet, "fixed", "old"), tablet.sync()
    image(node.args[0], None)
    delete(tablet, "gone"), delete(tablet, "fixed"), add(tablet, "fixed", "new")
    time.sleep(11)
    overruled = tablet.sync()["overruled_writes"]
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}; overruled: {overruled}")
    return not here == there == {"t/fixed": "new"}


staged(main)
