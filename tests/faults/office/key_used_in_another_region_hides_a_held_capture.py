"""A tablet holds the capture `pole-17` in region r. It is lent to s, where it captures another
`pole-17`, and comes back.

In r nobody has deleted or overwritten the first, and `promote` takes it. But the tablet never finds
it again. In regions that share, both captures stay.

Right: a tablet that comes back to a region searches its held captures again. Or else the second add
is a conflict.
"""

import os

from bucket import staged, vectors
from rig import status_of


def main(rig, _):
    node, tablet = rig.pair(vectors(10))
    photos = vectors(2, seed=1)
    for region, photo, key in zip(
        "rs",
        photos,
        ["pole-17", "pole-18" if os.environ.get("CONTROL") else "pole-17"],
        strict=False,
    ):
        rig.cli("region", region, "--captures", "hold")
        rig.cli("reassign", "t", "--region", region)
        tablet.sync()
        status_of(
            lambda: tablet.call("POST", "/v1/add", {"records": [{"key": key, "vector": photo}]})
        )
        tablet.sync()
    rig.cli("reassign", "t", "--region", "r")
    tablet.sync()
    is_found = "t/pole-17" in tablet.ids(photos[0])
    is_live = bool(node.call("POST", "/v1/regions/r/promote", {"ids": ["t/pole-17"]})["promoted"])
    print(
        f"back in r, the tablet finds its capture: {is_found}; the cloud holds it as live: "
        f"{is_live}"
    )
    return is_live and not is_found


staged(main)
