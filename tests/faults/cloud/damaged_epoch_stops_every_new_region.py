"""One flipped bit in the newest epoch's centroids stops every region that is made afterwards, and
all retraining.

The centroids only keep cells even, and region a has a sound copy of them. Yet a new region logs
that epoch, and then can't publish it. Its first upsert is confirmed and can't be read, its tablet
can't sync, and its later deletes are refused. `cellsync retrain` fails too, as it starts from the
damaged centroids. So no later epoch ever replaces them, and only a backup of that object helps.

Right: the new region is read and synced, if need be after `cellsync retrain`.
"""

import os
import time

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node = node_on(rig, "s3://b/p")
    rig.load("a", vectors(5000))
    rig.cli("retrain")
    if not os.environ.get("CONTROL"):
        epoch = bucket.names("b/p/epochs/slots/")[-1]
        damaged = bytearray(bucket.objects[epoch])
        damaged[-100] ^= 1
        bucket.objects[epoch] = bytes(damaged)

    def upsert():
        return status_of(lambda: node.upsert("b", ["x"], vectors(1)))

    confirmed, tablet = upsert(), rig.tablet("t", node.url, "b")
    for _ in range(4):
        code, said = attempt(rig, "retrain", limit_s=20)
        confirmed = confirmed if confirmed == 200 else upsert()
        read = status_of(lambda: node.call("GET", "/v1/regions/b/records/x"))
        synced = status_of(lambda: tablet.sync(5))
        if read == synced == 200:
            break
        time.sleep(2)
    print(
        f"in the new region the upsert got {confirmed}, its read {read} and a sync {synced}; "
        f"retrain exited {code}: {last_line(said)}"
    )
    return not read == synced == 200


staged(main)
