"""One grouped search that waits for a throttled region holds up the searches of other regions.

The bucket throttles writes under one region's published prefix. A search of that region for 1,000
groups waits for its publish, and holds its whole share of the node's memory for work meanwhile.

Right: a read waits only for its own regions' earlier writes, and a promotion for none of another
region's.
"""

import os
import threading
import time

from bucket import error, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node, base, took = node_on(rig, "s3://b/p"), vectors(2), {}
    for region in ("hot", "r", "s"):
        node.upsert(region, ["a", "b"], base)
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    ids = tablet.add(base)
    tablet.sync()
    cursor = node.call("GET", "/v1/regions/r/captures")["next"]
    node.call("POST", "/v1/search", {"vector": base[0]})

    def send(name, path, body):
        def run():
            began = time.monotonic()
            status = status_of(
                lambda: node.call("POST", path, body, timeout=int(os.environ.get("LIMIT_S", 30)))
            )
            took[name] = status, round(time.monotonic() - began, 1)

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    def throttle(call):
        return (
            call.method == "PUT"
            and call.name.startswith("b/p/published/hot")
            and error(503, "SlowDown")
        )

    bucket.hook = throttle
    node.upsert("hot", ["c"], vectors(1, seed=1))
    if not os.environ.get("CONTROL"):
        send("grouped", "/v1/search", {"vector": base[0], "k": 1000, "group_by": "asset"})
    time.sleep(1)
    others = [
        send("search", "/v1/search", {"vector": base[0], "k": 10, "regions": ["r", "s"]}),
        send("promotion", "/v1/regions/r/promote", {"ids": ids, "cursor": cursor}),
    ]
    for thread in others:
        thread.join()
    print(f"statuses and seconds: {took}")
    return any(
        status != 200 or seconds > 5 for status, seconds in (took["search"], took["promotion"])
    )


staged(main)
