"""A lost tablet has an unsent capture of `photo-1`. Its replacement captures that key too, and the
back office corrects the record. The lost tablet turns up and syncs, so the id is listed as a
conflict.

The back office settles it as the manual says, with an upsert, and then with a delete. Both are
confirmed and take effect, but the conflict stays listed.

Right: an upsert or a delete of the id settles its conflict.
With CONTROL=1 the back office doesn't write the id before the lost tablet's sync.
"""

from bucket import staged, vectors
from twins import CONTROL, capture, cloud_with_twins, listed, looked_up


def main(rig, _):
    node, folder = cloud_with_twins(rig, "share")
    lost, new = folder("lost"), folder("replacement")
    capture(lost, "photo-1", "cracked insulator")
    capture(new, "photo-1", "a sound pole"), new.sync(60)
    CONTROL or node.upsert("r", ["t/photo-1"], vectors(1, seed=1))
    lost.sync(60)
    assert listed(node) == ["t/photo-1"]

    node.upsert("r", ["t/photo-1"], vectors(1, seed=2))
    after_upsert = listed(node)
    node.delete("r", ["t/photo-1"])
    assert looked_up(node, "t/photo-1")["state"] == "deleted"
    after_delete = listed(node)
    print(f"listed after an upsert: {after_upsert}, and after a delete: {after_delete}")
    return bool(after_upsert or after_delete)


staged(main)
