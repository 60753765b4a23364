"""After one large upsert over a slow link, an idle cloud fills that link with trials for good.

There is no fault. Two nodes share a link of 10 Mbit/s to their bucket. One upsert of 8,000 records
is stored in stripes side by side, so each takes longer than "usual". The writer then has "trouble"
of 4 MiB, and asks the other node for a trial of that size with each ping. Nothing ends that trouble
while the cloud is idle, so the trials go on back to back.

Right: soon after the upsert is published, an idle cloud sends the store no more than its
heartbeats.
"""

import os
import time

from bucket import node_on, staged, vectors

REST_S, WATCH_S = 40, 20


def main(rig, bucket):
    nodes = [node_on(rig, "s3://b/p") for _ in range(2)]
    time.sleep(3)
    bucket.bytes_per_s = 1_250_000
    count = 200 if os.environ.get("CONTROL") else 8000
    nodes[0].change(
        "r",
        upsert=[{"id": str(at), "vector": vector} for at, vector in enumerate(vectors(count, 384))],
    )
    assert nodes[0].call("GET", "/v1/regions/r")["count"] == count
    time.sleep(REST_S)
    before = bucket.carried
    time.sleep(WATCH_S)
    rate = (bucket.carried - before) / WATCH_S
    print(
        f"{REST_S} s after the upsert was published, the idle cloud takes "
        f"{rate / bucket.bytes_per_s:.0%} of its link to the store"
    )
    return rate > 50_000


staged(main)
