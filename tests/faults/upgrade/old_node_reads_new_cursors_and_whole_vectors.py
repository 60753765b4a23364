"""A node of 0.4.0 runs beside an upgraded one, and the collection's dtype is f16.

Right: pages that alternate between the nodes give each record once. The old node takes and reads
captures that a tablet sends whole, and both nodes then have their very bits.
"""

import os

import numpy as np
from bucket import staged, vectors


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 32, "dtype": "f16"})
    ids = [f"r{at}" for at in range(40)]
    node.upsert("r", ids, vectors(40))
    rig.tablet("first", node.url).sync()
    old = rig.node()
    old.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]

    def run_alone(server):
        node.kill()
        old.kill()
        server.start()
        rig.env["CELLSYNC_URL"] = server.url
        return server

    request, shown = {"vector": vectors(1)[0].tolist(), "k": 10}, []
    for server in (node, old, node, old):
        page = run_alone(server).call("POST", "/v1/regions/r/search", request)
        request["after"] = page["next"]
        shown += [hit["id"] for hit in page["hits"]]

    tablet, captures = rig.tablet("t", old.url), np.float32(300 + 0.05 * vectors(100))
    tablet.add(captures)
    tablet.sync()
    feeds = [b"".join(bits for _, bits in run_alone(it).feed("r")) for it in (old, node)]
    expected = [captures.tobytes()] * 2
    print(
        f"the pages have {len(set(shown))} of 40 records; the feeds are right: {feeds == expected}"
    )
    return sorted(shown) != sorted(ids) or feeds != expected


staged(main)
