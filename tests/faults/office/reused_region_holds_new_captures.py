"""A deleted region's name is used again, and holds new captures though new regions are to share.

The collection says `share`. A region that held is deleted. Only then are two new tablets enrolled
for that name, and one captures. The other never finds the capture. No fault is needed.

Right: a region that is made again takes the collection's mode ("What new regions do with
captures"), as in 0.3.0, unless its captures are from before the deletion. CONTROL=1 has the back
office upsert a record before the capture.
"""

import os

from bucket import node_on, staged, vectors


def main(rig, _):
    node, photos = node_on(rig, rig.dir / "live"), vectors(5, seed=1)
    rig.cli("collection", "--captures", "share")
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    node.call("DELETE", "/v1/regions/r")

    writer, reader = rig.tablet("t", node.url), rig.tablet("u", node.url)
    if os.environ.get("CONTROL"):
        node.upsert("r", ["b"], vectors(1))
    ids = set(writer.add(photos))
    writer.sync(30)
    node.upsert("r", ["c"], vectors(1))
    reader.sync(30)
    found, mode = ids & set(reader.ids(photos[0])), node.call("GET", "/v1/regions/r")["captures"]
    print(f"the mode is {mode}, and the other tablet finds {len(found)} of {len(ids)} captures")
    return found != ids


staged(main)
