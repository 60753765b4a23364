"""A node confirms an upload into a gap in a region's log, and serves a feed that stops at the gap.

The store loses one slot in the middle of the log of a region that holds its captures. A restarted
node takes the gap for the log's end, though its cache and the tablet's witness name a later slot.
The feed answers 200 with 1 of the 5 confirmed captures. The tablet is told that its others aren't
logged, and sends them again with a new one. They are confirmed into the gap, which breaks the
chain. When the operator copies the missing slot from the backup, as restores.md says, the new
capture is overwritten.

Right: "A node with a damaged store answers rightly or not at all", and a confirmed capture is kept.
"""

import os
import shutil

from bucket import node_on, staged, vectors
from rig import Refused, status_of


def main(rig, _):
    live, nightly = rig.dir / "live", rig.dir / "nightly"
    node = node_on(rig, live)
    node.upsert("r", ["a", "b"], vectors(2))
    rig.cli("region", "r", "--captures", "hold")
    tablet, slots = rig.tablet("t", node.url), []
    for seed in range(1, 6):
        tablet.add(vectors(1, seed=seed))
        tablet.sync()
        slots.append(max(live.glob("regions/r/slots/*")).relative_to(live))
    rig.cli("backup", "--store", live, nightly)
    node.process.terminate()
    node.process.wait()
    if not os.environ.get("CONTROL"):
        (live / slots[1]).unlink()
    node.start()

    def feed():
        try:
            return [id_ for id_, _ in node.feed("r")]
        except Refused:
            return None

    wrongs = []
    if (ids := feed()) is not None and len(ids) != 5:
        wrongs.append(f"the feed answers 200 with {len(ids)} of 5 captures")
    [new] = tablet.add(vectors(1, seed=6))
    status_of(lambda: tablet.sync(5))
    is_confirmed = tablet.status()["pending"] == 0
    tablet.kill(), node.kill()
    shutil.copy(nightly / slots[1], live / slots[1])
    node.start()
    if is_confirmed and new not in (feed() or []):
        wrongs.append(
            "a capture that was confirmed after the damage is not in the mended store's feed"
        )
    print("; ".join(wrongs) or "no wrong answer, and nothing confirmed is lost")
    return bool(wrongs)


staged(main)
