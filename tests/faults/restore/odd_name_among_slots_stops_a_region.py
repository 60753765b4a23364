"""Finder's "Icon" + CR among a region's slots makes that region answer 503 once a node has
restarted.

Right: "Nodes leave any other files in the folder or prefix alone", and work on.
"""

import os

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live = rig.dir / "live"
    node = node_on(rig, live)
    node.upsert("r", ["a", "b"], vectors(2))
    (
        live / "regions/r/slots" / (".DS_Store" if os.environ.get("CONTROL") else "Icon\r")
    ).write_text("")
    node.restart()
    status = status_of(lambda: node.change("r", 20, delete=["a"]))
    print(f"a delete answers {status}")
    return status != 200


staged(main)
