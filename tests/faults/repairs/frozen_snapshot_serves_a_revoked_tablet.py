"""A snapshot of the bucket is put back, and only reads. It is from before a tablet was revoked.
Another tablet shows one node that the store has gone back.

That node can't store its evidence, so the other node stays open. It gives the revoked tablet each
region of which it is the writer.

Right: once a node has noticed, "the whole cloud closes". With CONTROL=1 the bucket takes writes.
"""

import shutil
import time

from boots import close
from bucket import error, node_on, staged, vectors
from rig import status_of
from steps import CONTROL

REGIONS = [f"q{n}" for n in range(8)]


def main(rig, bucket):
    nodes = [node_on(rig, "s3://bucket/cloud") for _ in range(2)]
    for region in ["r", *REGIONS]:
        (
            nodes[0].upsert(region, ["a", "b"], vectors(2)),
            nodes[0].call("GET", f"/v1/regions/{region}"),
        )
    witness = rig.tablet("t", nodes[0].url)
    token = rig.cli("enroll", "u", *(word for region in REGIONS for word in ("--region", region)))
    witness.sync(60), [close(node) for node in nodes]
    snapshot = dict(bucket.objects)
    [node.start() for node in nodes]
    nodes[0].delete("r", ["b"]), rig.cli("revoke", "u"), witness.sync(60)

    [(close(node), shutil.rmtree(node.log.with_suffix(""))) for node in nodes]
    bucket.objects = snapshot
    [node.start() for node in nodes], time.sleep(3)
    if not CONTROL:
        bucket.hook = lambda call: (
            None if call.method in ("GET", "HEAD") else error(507, "StorageFull")
        )
    assert status_of(lambda: witness.sync(8)) != 200
    time.sleep(10)
    closed = ["closed" in str(node.call("GET", "/v1/status").get("warnings")) for node in nodes]
    assert any(closed), "no node has noticed"

    revoked = rig.tablet_on("u", nodes[closed[0]].url, token, [])
    time.sleep(8)
    records = len(revoked.ids(vectors(1)[0], 100))
    print(
        f"the nodes are closed: {closed}; the revoked tablet has downloaded {records} of 16 records"
    )
    return records > 0


staged(main)
