"""A tablet corrects two captures. The cloud confirms the deletes, and logs the adds, whose reply is
lost. A snapshot is then put back, and serves before `restore --accept-loss`. The back office
deletes one of the ids there and overwrites the other, and a second tablet applies both.

The resent deletes get those writes repeated behind them, and the resent adds must get them too.

Right: "an upgraded tablet's resends undo none of a snapshot's own writes" (CHANGELOG), and a tablet
that has applied a delete never returns that record. With CONTROL=1 the reply arrives.
"""

import os
import shutil
import time

from boots import PHOTO, add, close, delete, found
from bucket import node_on, staged, vectors
from link import UP, Link
from rig import status_of

LONG_NOTE = os.urandom(2000).hex()


class LosesTheReplyToAdds(Link):
    is_armed = False

    def _pace(self, way, size):
        if self.is_armed and way == UP and size > len(LONG_NOTE) // 2:
            self.lost_replies = 1.0
        super()._pace(way, size)


def main(rig, _):
    live, snapshot = rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    link = LosesTheReplyToAdds(node.port)
    tablet, other = rig.tablet("t", link.url), rig.tablet("other", node.url)
    add(tablet, "x", "first"), add(tablet, "y", "first"), tablet.sync(60), close(node)
    shutil.copytree(live, snapshot)
    node.start()
    delete(tablet, "x"), delete(tablet, "y")
    add(tablet, "x", LONG_NOTE), add(tablet, "y", LONG_NOTE)
    link.is_armed = not os.environ.get("CONTROL")
    status_of(lambda: tablet.sync(5))
    assert found(node, "/v1/regions/r/search") == {"t/x": LONG_NOTE, "t/y": LONG_NOTE}
    assert tablet.status()["pending"] == 2 * link.is_armed

    node.kill()
    link.is_armed, link.lost_replies = False, 0.0
    shutil.rmtree(live), shutil.rmtree(node.args[node.args.index("--cache") + 1])
    snapshot.rename(live)
    node.start()
    time.sleep(2)
    node.change("r", delete=["t/x"], upsert=[{"id": "t/y", "vector": PHOTO, "payload": "office"}])
    other.sync(60)
    assert found(other) == {"t/y": "office"}

    close(node)
    rig.cli("restore", "--store", live, "--accept-loss")
    node.start()
    tablet.sync(60), other.sync(60)
    there = {id_: "resent" if note == LONG_NOTE else note for id_, note in found(other).items()}
    print(f"the other tablet finds {there}")
    return there != {"t/y": "office"}


staged(main)
