"""A job of the back office deletes the wrong ids: 10 records and 50 held captures. The operator
rolls the region back.

The rollback succeeds, and the records return. The captures don't: their tablet never finds them
again, and `promote` skips them. In a region that shares, the same steps bring all back. No document
tells of the difference.

Right: a rollback "makes a new version without the admin writes since that one", so the captures are
held and live again.
"""

import os

from bucket import staged, vectors


def main(rig, _):
    node, tablet = rig.pair(vectors(10))
    rig.cli("region", "r", "--captures", "share" if os.environ.get("CONTROL") else "hold")
    photos = vectors(50, seed=1)
    ids = tablet.add(photos)
    good = tablet.sync()["versions"]["r"]
    node.delete("r", ids + [str(row) for row in range(10)])
    rig.cli("rollback", "--region", "r", good)
    tablet.sync()
    found = set(tablet.ids(photos[0], 1000))
    promoted = node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"]
    print(
        f"the tablet finds {len(found - set(ids))} of 10 records and {len(found & set(ids))} of 50 "
        f"captures; promote takes {len(promoted)}"
    )
    return len(found) != 60


staged(main)
