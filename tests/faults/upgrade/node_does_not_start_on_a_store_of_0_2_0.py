"""A node doesn't start on a store that 0.2.0 made: `control/slots/1 doesn't parse`.

Right: nodes are upgraded by replacing them, and the store's records are then served. With
CONTROL=1, 0.3.0 makes the store.
"""

import os
import shutil

from bucket import staged, vectors


def main(rig, _):
    node = rig.node()
    node.kill()
    for folder in ("store", "node0"):
        shutil.rmtree(rig.dir / folder)
    release = "0_3_0" if os.environ.get("CONTROL") else "0_2_0"
    new, node.args[0] = node.args[0], os.environ[f"CELLSYNC_{release}_BIN"]
    node.start()
    node.upsert("r", ["a", "b"], vectors(2, 8))
    node.args[0] = new
    try:
        node.restart()
    except RuntimeError as error:
        print(f"the node {error}")
        return 1
    return node.call("GET", "/v1/regions/r")["count"] != 2


staged(main)
