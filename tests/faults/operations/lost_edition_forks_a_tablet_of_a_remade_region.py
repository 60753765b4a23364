"""A tablet never syncs again if its version's edition was lost, and its region was then made anew.

The tablet is offline while the store loses the newest edition, and while the operator moves it
away, deletes the region, loads it again and moves it back. Its witness is of this very log, but a
version from before the deletion is not let through. It keeps the deleted records for good.

Right: tablets that had a lost edition's version catch up by comparison (docs/publishing.md).
CONTROL=1 loses nothing.
"""

import os

from bucket import node_on, staged, vectors
from rig import Refused


def main(rig, _):
    store, values = rig.dir / "live", vectors(4)
    node = node_on(rig, store)
    node.upsert("r", ["a"], values[:1])
    node.upsert("other", ["x"], values[3:])
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    node.upsert("r", ["b"], values[1:2])
    tablet.sync()
    node.kill()
    if not os.environ.get("CONTROL"):
        max(store.glob("published/r/editions/slots/????????????????")).unlink()
    node.start()
    rig.cli("reassign", "t", "--region", "other")
    node.call("DELETE", "/v1/regions/r")
    node.upsert("r", ["c"], values[2:3])
    rig.cli("reassign", "t", "--region", "r")
    for _ in range(2):
        try:
            tablet.sync(20)
        except Refused as refusal:
            print(f"the sync fails: {refusal}")
    print(f"the tablet finds {(ids := tablet.ids(values[0]))}")
    return ids != ["c"]


staged(main)
