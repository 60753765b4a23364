"""A tablet's held captures are confirmed. It is moved with --drop-first, and the office deletes one
of them. Then one bit flips in a slot of the old region's log, which has nothing of the tablet's.

At its next survey the cloud answers that it has none of the tablet's writes there. So the tablet
calls them all pending, searches the dropped region's captures again, the deleted one too, and fails
every sync of its sound region. If it is then lost and wiped, it says `wiped: true` and goes on
returning them all.

Right: confirmed captures stay confirmed, and a wipe erases them. CONTROL=1 flips no bit.
"""

import os

from boots import close
from bucket import node_on, staged, vectors
from rig import status_of

COUNT = 50


def main(rig, _):
    store = rig.dir / "store"
    node = node_on(rig, store)
    node.call("PUT", "/v1/collection", {"dim": 32})
    for region in ("old", "new"):
        rig.cli("region", region, "--captures", "hold")
    tablet = rig.tablet("t", node.url, "old")
    ids = tablet.add(vectors(COUNT))
    tablet.sync(60)
    rig.cli("reassign", "t", "--region", "new", "--drop-first")
    tablet.sync(60)
    node.delete("old", ids[:1])
    node.upsert("old", ["a"], vectors(1)), node.upsert("old", ["b"], vectors(1))

    def look(when):
        found, status = set(tablet.ids(vectors(1)[0], k=100)), tablet.status()
        print(
            f"{when}: {status['pending']} pending, {len(found)} found, the deleted one is"
            f" {'' if ids[0] in found else 'not '}among them, and wiped is {status['wiped']}"
        )
        return bool(found or status["pending"])

    assert not look("after the move")
    close(node)
    if not os.environ.get("CONTROL"):
        slot = sorted((store / "regions/old/slots").iterdir())[-2]
        data = bytearray(slot.read_bytes())
        data[30] ^= 1
        slot.write_bytes(data)
    node.start(), tablet.restart()
    synced = status_of(lambda: tablet.sync(8))
    is_wrong = look(f"after a sync that got {synced}")
    rig.cli("revoke", "t", "--wipe")
    status_of(lambda: tablet.sync(20))
    assert tablet.status()["wiped"]
    return look("after the wipe") or is_wrong


staged(main)
