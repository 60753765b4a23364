"""Two folders of one name each capture `photo-1`, without knowing of each other, in a region that
holds its captures. The earlier capture arrives first, and the later one overwrites it. Both folders
sync again.

The first folder goes on finding its overwritten capture, for good, and its `overruled_writes` stays
0. It is told nothing, though that capture can no longer be promoted.

Right: a capture leaves its tablet's search when its id is overwritten, and a write that loses to
another counts in `overruled_writes`. With CONTROL=1 the later write is a delete.
"""

from bucket import staged, vectors
from twins import CONTROL, capture, cloud_with_twins, listed, looked_up


def main(rig, _):
    node, folder = cloud_with_twins(rig, "hold")
    first, second = folder("first"), folder("second")
    capture(first, "photo-1", "cracked insulator")
    if CONTROL:
        second.call("POST", "/v1/delete", {"ids": ["t/photo-1"]})
    else:
        capture(second, "photo-1", "a sound pole")
    first.sync(60), second.sync(60)
    assert listed(node) == ["t/photo-1"]
    node.upsert("r", ["another manual"], vectors(1, seed=1))
    first.sync(60), first.restart(), first.sync(60)

    hits = first.search(vectors(1)[0])["hits"]
    stale = [it for it in hits if it["payload"] == {"note": "cracked insulator"}]
    overruled = first.status()["overruled_writes"]
    print(
        f"the cloud has {looked_up(node, 't/photo-1')['payload']}; the first folder finds "
        f"{len(stale)} overwritten captures, and counts {overruled} overruled writes"
    )
    return bool(stale) or overruled != 1


staged(main)
