"""The bucket throttles writes under the prefixes of four regions, with 503 SlowDown. It serves all
else at once.

Each of those regions' publishes keeps one of the node's four permits while it waits. So a fifth
region publishes nothing: its reads hang, its tablets' syncs time out, and a confirmed delete
doesn't reach them.

Right: a read or a sync waits only for its own region's earlier writes. A publish that waits for the
store frees its permit.
"""

import os
import time

from bucket import error, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node, base = node_on(rig, "s3://b/p"), vectors(2)
    throttled = [f"hot{i}" for i in range(3 if os.environ.get("CONTROL") else 4)]
    for region in [*throttled, "r"]:
        node.upsert(region, ["a", "b"], base)
        node.call("GET", f"/v1/regions/{region}")
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    bucket.hook = lambda call: (
        call.method == "PUT"
        and call.name.startswith("b/p/published/hot")
        and error(503, "SlowDown")
    )
    for region in throttled:
        node.upsert(region, ["c"], vectors(1, seed=1))
    time.sleep(7)
    node.delete("r", ["a"])
    began = time.monotonic()
    sync = status_of(lambda: tablet.sync(100))
    took = time.monotonic() - began
    print(
        f"with {len(throttled)} other regions throttled, a sync answers {sync} after {took:.1f} s, "
        f"and finds {tablet.ids(base[0])}"
    )
    return sync != 200 or took > 20


staged(main)
