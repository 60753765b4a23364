"""A tablet finishes a move from `old`, which shares, to `new`, which holds. Its folder is erased,
it captures offline, and it is moved again before its first sync.

The second move clears the cloud's note of the first, so the capture is shared in `old`.

Right: `old` doesn't get it. With CONTROL=1 there is no second move.
"""

import shutil

from boots import close
from bucket import staged, vectors
from steps import CONTROL


def main(rig, _):
    node = rig.node()
    for region, mode in {"old": "share", "new": "hold", "third": "hold"}.items():
        node.upsert(region, ["manual"], vectors(1))
        rig.cli("region", region, "--captures", mode)
    tablet = rig.tablet("t", node.url, "old")
    tablet.sync(), rig.cli("reassign", "t", "--region", "new"), tablet.sync(), tablet.sync()
    close(tablet), shutil.rmtree(rig.dir / "t")
    tablet.start(), tablet.add(vectors(1, seed=1))
    CONTROL or rig.cli("reassign", "t", "--region", "third")
    tablet.sync()
    feeds = {region: len(node.feed(region)) for region in ("old", "new", "third")}
    print(f"the feeds have {feeds}")
    assert sum(feeds.values()) == 1
    return feeds["old"] > 0


staged(main)
