"""The nodes are upgraded, and a tablet is still on 0.3.0, as the manual's order has it. The back
office promotes its held captures by mistake, and rolls that back. The tablet syncs, and stops
finding them. It is then upgraded and syncs again, and still lacks them, with `complete: true`,
though the cloud holds them as live.

Right: a capture stays in its tablet's searches until it is deleted or overwritten, at the latest
once the tablet is upgraded and in step.
"""

from bucket import staged, vectors
from frozen import old_tablet, thaw

PHOTOS = vectors(5, seed=1)


def past(rig):
    node = rig.node()
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    good = node.change("r", upsert=[{"id": "a", "vector": vectors(1)[0]}])
    tablet = old_tablet(rig, node, "0.3.0")
    ids = tablet.add(PHOTOS)
    tablet.sync(30)

    node.call("POST", "/v1/regions/r/promote", {"ids": ids})
    rig.cli("rollback", "--region", "r", good)
    tablet.sync(30)
    return ids


def main(rig, _):
    thawed = thaw(rig, past)
    node, ids = rig.node(), thawed.facts
    tablet = thawed.tablet(node)
    assert tablet.sync(30)["complete"]

    found = sum(id_ in tablet.ids(photo) for id_, photo in zip(ids, PHOTOS, strict=True))
    live = node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"]
    assert len(live) == len(ids)
    print(f"the upgraded tablet finds {found} of its {len(ids)} live captures")
    return found != len(ids)


staged(main)
