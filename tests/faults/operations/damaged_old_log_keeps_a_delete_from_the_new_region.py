"""A tablet's delete reaches every region that becomes its first within a week (P78). Here a tablet
deletes t/k, which the office had also copied to the region `new`. One bit flips in the log of
`old`, and the tablet is moved to `new`, which is sound.

Right: `new` loses t/k, or the tablet shows the delete as pending. CONTROL=1 flips no bit.
"""

import os

from boots import add, close, delete, found
from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    store = rig.dir / "store"
    node = node_on(rig, store)
    node.upsert("old", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url, "old")
    add(tablet, "k", "note"), tablet.sync(60)
    node.upsert("new", ["t/k"], vectors(1, seed=1))
    delete(tablet, "k"), tablet.sync(60)
    node.upsert("old", ["b"], vectors(1)), node.upsert("old", ["c"], vectors(1))
    close(node)
    if not os.environ.get("CONTROL"):
        slot = sorted((store / "regions/old/slots").iterdir())[-2]
        data = bytearray(slot.read_bytes())
        data[30] ^= 1
        slot.write_bytes(data)
    node.start()
    rig.cli("reassign", "t", "--region", "new", "--drop-first")
    syncs = []
    for _ in range(2):
        tablet.restart()
        syncs.append(status_of(lambda: tablet.sync(10)))
    record = status_of(lambda: node.call("GET", "/v1/regions/new/records/t/k"))
    pending = tablet.status()["pending"]
    print(f"syncs: {syncs}, pending: {pending}, t/k in new: {record}, found: {list(found(tablet))}")
    return record == 200 and not pending


staged(main)
