"""A tablet of 0.2.0 uploads a held capture, and is upgraded. The capture is promoted, and that is
rolled back. The cloud holds it as live again, but no receipt of format 1 tells its tablet so.

Right: the tablet finds the capture. CONTROL=1 has this release make the add.
"""

import os
import shutil

from bucket import staged, vectors
from rig import binary


def main(rig, _):
    node, tablet = rig.pair(vectors(20))
    rig.cli("region", "r", "--captures", "hold")
    tablet.kill()
    shutil.rmtree(rig.dir / "t")
    if not os.environ.get("CONTROL"):
        tablet.args[0] = os.environ["CELLSYNC_0_2_0_BIN"]
    tablet.start()
    photo = vectors(1, seed=1)
    ids = tablet.add(photo)
    good = tablet.sync()["versions"]["r"]
    tablet.args[0] = binary()
    tablet.restart()

    assert node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"] == ids
    rig.cli("rollback", "--region", "r", good)
    tablet.sync()
    is_found = ids[0] in tablet.ids(photo[0])
    print(f"after the rollback the tablet finds its capture: {is_found}")
    return not is_found


staged(main)
