"""A tablet sends 40 captures, one at a time, to a region that shares them. All is published. The
bucket then refuses writes, as a full or frozen one does, and the office looks up the captures.

The lookup gets 503 for as long as the bucket stays so, while a search and the feed are answered.
The node builds a piece of the log's index of ids for it, and fails the read as it can't store that
piece.

Right: a lookup is a read, and is answered while the store only reads.
With CONTROL=1 the bucket takes writes.
"""

import os
import time

from bucket import error, node_on, staged, vectors
from rig import Refused


def main(rig, bucket):
    node, ids = node_on(rig, "s3://bucket/cloud"), []
    node.upsert("r", ["manual"], vectors(1))
    tablet = rig.tablet("t", node.url)
    for seed in range(40):
        ids += tablet.add(vectors(1, seed=seed))
        tablet.sync(60)
    time.sleep(7)

    if not os.environ.get("CONTROL"):
        bucket.hook = lambda it: None if it.method in ("GET", "HEAD") else error(507, "StorageFull")
    time.sleep(3)
    assert len(node.feed("r")) == 40
    assert node.call("POST", "/v1/regions/r/search", {"vector": vectors(1)[0]})["hits"]
    try:
        found = node.call("POST", "/v1/regions/r/captures/lookup", {"ids": ids, "writes": True})
    except Refused as refusal:
        print(f"the lookup got {refusal}")
        return 1
    states = [it["state"] for it in found["ids"]]
    print(f"the lookup found {states.count('record')} of 40 records")
    return states != ["record"] * 40


staged(main)
