"""The back office deletes one record, and the bucket then begins to refuse writes, as a full or
frozen one does. The delete is confirmed, but its version has yet to be published, which takes up to
5 s.

Every search, list, count, record, export and bundle of that region then gets 503 at every node, for
as long as the bucket stays so. A region that had no write in its last seconds answers them all.

Right: searches and exports go on while the store only reads, and cover the confirmed delete.
With CONTROL=1 the version is published before the bucket refuses writes.
"""

import os
import time

from bucket import attempt, error, node_on, staged, vectors
from rig import Refused


def main(rig, bucket):
    nodes, base = [node_on(rig, "s3://bucket/cloud") for _ in range(2)], vectors(200)
    nodes[0].upsert("r", [str(n) for n in range(200)], base)
    time.sleep(3), nodes[0].call("GET", "/v1/regions/r")

    def refuse(call):
        return None if call.method in ("GET", "HEAD") else error(507, "StorageFull")

    # The freeze must not lose a race with the next publish, which is at most 5 s away.
    if not os.environ.get("CONTROL"):
        bucket.hook = lambda call: refuse(call) if "/published/" in call.name else None
    nodes[0].delete("r", ["0"])
    if os.environ.get("CONTROL"):
        nodes[0].call("GET", "/v1/regions/r")
    bucket.hook = refuse
    time.sleep(10)

    def answers(node, route, body, is_right):
        try:
            return is_right(node.call("POST", f"/v1/regions/r/{route}", body, timeout=30))
        except Refused as refusal:
            return print(f"{route}: {refusal}")

    search = {"vector": base[0], "k": 1}
    good = [answers(it, "search", search, lambda got: got["hits"][0]["id"] != "0") for it in nodes]
    good += [answers(it, "count", {}, lambda got: got["count"] == 199) for it in nodes]
    good.append(attempt(rig, "export", "--region", "r", "r.jsonl", limit_s=15)[0] == 0)
    print(f"{sum(map(bool, good))} of {len(good)} reads were answered, 10 s after the bucket froze")
    return not all(good)


staged(main)
