"""A tablet deletes `photo-1`, and syncs. It is then moved, with an unsent delete and an unsent
capture of other keys. The back office writes a record `t/photo-1` into the new region, and the
tablet syncs.

The old delete follows the move, and rightly loses to that record. But the id is listed as a
conflict, for the office and for the app, though no other folder has ever had the tablet's name.

Right: only ids that two folders have written without knowing of each other are listed.
With CONTROL=1 the tablet has no unsent writes when it is moved.
"""

from bucket import staged, vectors
from twins import CONTROL, capture, cloud_with_twins


def main(rig, _):
    node, folder = cloud_with_twins(rig, "share")
    node.upsert("s", ["manual"], vectors(1))
    tablet = folder("only")
    capture(tablet, "photo-1", "cracked insulator"), tablet.sync(60)
    tablet.call("POST", "/v1/delete", {"ids": ["t/photo-1"]}), tablet.sync(60)
    tablet.call("POST", "/v1/delete", {"ids": ["t/photo-2"]})
    capture(tablet, "photo-3", "a sound pole")
    CONTROL and tablet.sync(60)

    rig.cli("reassign", "t", "--region", "s")
    node.upsert("s", ["t/photo-1"], vectors(1, seed=1))
    tablet.sync(60), tablet.sync(60)
    in_office = node.call("GET", "/v1/regions/s/conflicts")["conflicts"]
    in_app = tablet.status()["conflicts"]
    print(f"conflicts listed: {len(in_office)} in the office, {len(in_app)} in the app")
    return bool(in_office or in_app)


staged(main)
