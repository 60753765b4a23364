"""A tablet of 0.2.0 uploads a held capture, and is upgraded. The capture is promoted, and that is
rolled back. The cloud holds it as live again, but no receipt of format 1 tells its tablet so.

Right: the tablet finds the capture.
"""

from bucket import staged, vectors
from frozen import image, old, thaw

PHOTOS = vectors(1, seed=1)


def past(rig):
    _, tablet = rig.pair(vectors(20))
    rig.cli("region", "r", "--captures", "hold")
    image(tablet, old("0.2.0"))
    return tablet.add(PHOTOS), tablet.sync()["versions"]["r"]


def main(rig, _):
    thawed = thaw(rig, past)
    node, (ids, good) = rig.node(), thawed.facts
    tablet = thawed.tablet(node)

    assert node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"] == ids
    rig.cli("rollback", "--region", "r", good)
    tablet.sync()
    is_found = ids[0] in tablet.ids(PHOTOS[0])
    print(f"after the rollback the tablet finds its capture: {is_found}")
    return not is_found


staged(main)
