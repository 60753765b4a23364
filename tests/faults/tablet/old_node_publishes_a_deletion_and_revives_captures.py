"""A tablet adds 1,000 captures and deletes five of them. A short sync sends the deletes first. The
tablet is moved, its region is deleted, and the node is killed. A node of 0.4.0 takes over, and the
region is made again. The rest of the backlog arrives, and the five deleted captures become records.
Needs CELLSYNC_0_4_0_BIN.

Right: a tablet's confirmed delete holds, whichever release publishes the region.
"""

import os

from bucket import staged, vectors
from rig import binary, status_of


def revived(rig, node, region):
    path = f"/v1/regions/{region}"
    node.call("PUT", path, {"captures": "share"})
    node.upsert(region, ["x"], vectors(1))
    tablet = rig.tablet(f"t{region}", node.url, region)
    tablet.sync()
    deleted = tablet.add(vectors(1000, seed=1))[-5:]
    tablet.call("POST", "/v1/delete", {"ids": deleted})
    assert status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 10240})) == 504
    node.call("PUT", f"/v1/devices/t{region}", {"regions": ["r"]})
    node.call(
        "POST",
        f"{path}/captures/ack",
        {"cursor": node.call("GET", f"{path}/captures?skip=9999")["next"]},
    )
    node.call("DELETE", path)
    node.kill()
    node.args[0] = binary() if os.environ.get("CONTROL") else os.environ["CELLSYNC_0_4_0_BIN"]
    node.start()
    node.call("PUT", path, {"captures": "share"})
    node.upsert(region, ["x"], vectors(1))
    node.call("GET", f"{path}/records/x")
    node.args[0] = binary()
    node.restart()
    tablet.sync()
    return sum(
        status_of(lambda id_=id_: node.call("GET", f"{path}/records/{id_}")) != 404
        for id_ in deleted
    )


def main(rig, _):
    node, _ = rig.pair(vectors(20))
    counts = [revived(rig, node, f"q{at}") for at in range(4)]
    print(f"of five deleted captures in each region, these are records: {counts}")
    return any(counts)


staged(main)
