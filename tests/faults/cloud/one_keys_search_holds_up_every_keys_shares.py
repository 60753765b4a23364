"""A read-only key's grouped search waits for a throttled region, and holds up other keys' searches
of other regions.

Its share, on that region's writer, takes over half of that node's memory for shares, so no other
share is let in.

Right: a search waits only for its own regions' earlier writes.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from bucket import error, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    nodes, base, regions = (
        [node_on(rig, "s3://b/p") for _ in range(3)],
        vectors(1),
        [f"r{at}" for at in range(24)],
    )
    time.sleep(3)
    for region in [*regions, "hot"]:
        nodes[0].upsert(region, ["a"], base)
    key = rig.cli("keys", "create", "--name", "reader", "--read-only").split()[-1]

    def search(node, key=None, timeout=15, **query):
        began = time.monotonic()
        status = status_of(
            lambda: node.call("POST", "/v1/search", {"vector": base[0], **query}, key, timeout)
        )
        return status, round(time.monotonic() - began, 1)

    def throttle(call):
        return (
            call.method == "PUT"
            and call.name.startswith("b/p/published/hot")
            and error(503, "SlowDown")
        )

    search(nodes[0])
    bucket.hook = throttle
    nodes[0].upsert("hot", ["b"], base)
    # One of any two nodes is not that region's writer.
    for node in [] if os.environ.get("CONTROL") else nodes[:2]:
        threading.Thread(
            target=search, args=(node, key, 60), kwargs={"k": 400, "group_by": "a"}, daemon=True
        ).start()
    time.sleep(1)
    answers = list(ThreadPoolExecutor().map(lambda node: search(node, regions=regions), nodes))
    print(f"statuses and seconds of the searches of sound regions: {answers}")
    return any(status != 200 for status, _ in answers)


staged(main)
