"""A tablet deletes `k`, and the cloud logs that. It is moved to region s. Its replacement syncs
there, and deletes another key. The office upserts `t/k` in s. The first folder then syncs, and
sends its old delete to s too.

That delete ends the office's later record, though the cloud had logged it before (P120).
On 0.5.0 the record stays.

Right: the record stays. With CONTROL=1 the replacement deletes nothing.
"""

from boots import PHOTO, add, delete, found
from bucket import staged, vectors
from twins import CONTROL, cloud_with_twins


def main(rig, _):
    node, folder = cloud_with_twins(rig, "share")
    node.upsert("s", ["a"], vectors(1))
    first, replacement = folder("first"), folder("replacement")
    add(first, "k", "old"), add(first, "j", "old"), first.sync(60)
    delete(first, "k"), first.sync(60), replacement.sync(60)
    assert "t/k" not in found(node, "/v1/regions/r/search")

    rig.cli("reassign", "t", "--region", "s"), replacement.sync(60)
    if not CONTROL:
        delete(replacement, "j"), replacement.sync(60)
    node.change("s", upsert=[{"id": "t/k", "vector": PHOTO, "payload": "the office's"}])
    assert "t/k" in found(node, "/v1/regions/s/search")

    first.sync(60)
    records = found(node, "/v1/regions/s/search")
    listed = node.call("GET", "/v1/regions/s/conflicts")["conflicts"]
    print(f"region s has {records}, and lists {[it['id'] for it in listed]}")
    return records != {"t/k": "the office's"}


staged(main)
