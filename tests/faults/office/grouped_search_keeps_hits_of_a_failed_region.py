"""A search of all regions with `group_by` takes several rounds. The bucket refuses one read of
region b, after the first round.

The answer says that b couldn't be searched: `versions` lacks it. Yet it has hits of b, which so
belong to no named version.

Right: every hit is of a region and a version that the answer names.
"""

import os

import numpy as np
from bucket import error, node_on, staged, vectors
from rig import unit


def main(rig, bucket):
    node, rng = node_on(rig, "s3://b/p"), np.random.default_rng(1)
    for asset, centre in enumerate(vectors(12, 64)):
        burst = unit(centre + 0.002 * rng.normal(size=(60, 64)))
        records = [
            {"id": f"{asset}-{n}", "vector": it, "payload": {"asset": asset}}
            for n, it in enumerate(burst)
        ]
        node.change("ab"[asset % 2], upsert=records)
    query, reads, odd = {"vector": centre, "group_by": "asset"}, [], []
    node.call("POST", "/v1/search", query)

    def refuse_a_later_read(call):
        if call.name.startswith("b/p/regions/b/slots/") and call.name not in bucket.objects:
            reads.append(call.name)
            return len(reads) == (1 if os.environ.get("CONTROL") else 2) and error(
                403, "AccessDenied"
            )
        return None

    bucket.hook = refuse_a_later_read
    for vector in vectors(30, 64, seed=2):
        reads.clear()
        answer = node.call("POST", "/v1/search", query | {"vector": vector})
        odd.append(sum(hit["region"] not in answer["versions"] for hit in answer["hits"]))
    print(f"{sum(map(bool, odd))} of 30 answers have hits of a region that `versions` lacks")
    return any(odd)


staged(main)
