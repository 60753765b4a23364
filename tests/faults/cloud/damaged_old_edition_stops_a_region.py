"""One flipped bit in a superseded edition stops its region on any node that has to read the region
afresh.

A region has five versions. The edition of the second gets a flipped bit, and the node is restarted.
The log, every blob and the newest edition, which names all that its version needs, are sound. But a
node finds the newest edition only by reading each one since its checkpoint. So reads and syncs get
500, and a tablet's confirmed delete never reaches another tablet. docs/publishing.md lists only
pairs of losses as stopping a region.

Right: the region goes on, from its newest edition or from its log.
"""

import os
import time

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node = node_on(rig, "s3://b/p")
    for at in range(4):
        node.upsert("r", [f"x{at}"], vectors(1, seed=at))
        node.call("GET", "/v1/regions/r")
    writer, reader = rig.tablet("writer", node.url), rig.tablet("reader", node.url)
    ids = writer.add(vectors(1, seed=9))
    writer.sync()
    reader.sync()
    if not os.environ.get("CONTROL"):
        edition = bucket.names("b/p/published/r/editions/slots/")[1]
        damaged = bytearray(bucket.objects[edition])
        damaged[len(damaged) // 2] ^= 1
        bucket.objects[edition] = bytes(damaged)
    node.restart()

    writer.call("POST", "/v1/delete", {"ids": ids})
    for _ in range(3):
        *_, synced = [status_of(lambda: tablet.sync(4)) for tablet in (writer, reader)]
        if (
            synced
            == (read := status_of(lambda: node.call("GET", "/v1/regions/r/records/x0")))
            == 200
        ):
            break
        time.sleep(3)
    is_kept = ids[0] in reader.ids(vectors(1, seed=9)[0])
    print(
        f"a read got {read} and a sync {synced}; the other tablet still finds the deleted capture: "
        f"{is_kept}"
    )
    return is_kept or read != 200


staged(main)
