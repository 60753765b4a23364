"""A node doesn't start on a store that 0.2.0 made: `control/slots/1 doesn't parse`.

Right: nodes are upgraded by replacing them, and the store's records are then served.
"""

from bucket import staged, vectors
from frozen import age_heartbeats, old_node, thaw


def past(rig):
    node = old_node(rig, "0.2.0")
    node.upsert("r", ["a", "b"], vectors(2, 8))
    node.kill()
    (rig.dir / "node0").rename(rig.dir / "old-cache")


def main(rig, _):
    thaw(rig, past)
    age_heartbeats(rig.dir / "store")
    (rig.dir / "old-cache").rename(rig.dir / "node0")
    try:
        node = rig.node()
    except RuntimeError as error:
        print(f"the node {error}")
        return 1
    return node.call("GET", "/v1/regions/r")["count"] != 2


staged(main)
