"""On a store that is equally slow for every node, most nodes stand aside, in turn and together.

Six like nodes share a bucket of 16 disks. An object's name picks its disk, whichever node writes
it. For 100 s each disk stalls its writes for 5 s at a time, a quarter of the time, and no call
fails. The back office writes a little to twelve regions. A node's trial always has one name, so it
and all of its copies meet one stalled disk, while the witness's name lies on a quick one. So
healthy nodes give up their regions and answer 503 at /healthz, up to four of the six at once, and
for longer with each relapse.

Right: "nothing moves when the store is slow for all, evenly or at random" (docs/capacity.md). At
the least, no more than one node in four, rounded up, is aside at once, and there are three
departures at most.
"""

import os
import random
import threading
import time
import zlib

from bucket import node_on, staged, vectors
from rig import Refused, status_of

NODES, DISKS, STALL_S, RUN_S = 6, 16, 5, 100
STALLED_SHARE = 0 if os.environ.get("CONTROL") else 0.25


def is_aside(node):
    try:
        node.call("GET", "/healthz", timeout=5)
    except Refused as refusal:
        return refusal.status == 503 and "another node's" in str(refusal)
    return False


def main(rig, bucket):
    nodes = [node_on(rig, "s3://b/p") for _ in range(NODES)]
    time.sleep(3)
    regions = [f"r{at}" for at in range(12)]
    for region in regions:
        nodes[0].upsert(region, ["first"], vectors(1, 384))
    began = time.monotonic()

    def stall(call):
        disk = zlib.crc32(call.name.encode()) % DISKS
        turn = (time.monotonic() - began) / STALL_S + disk * 0.37
        if call.method == "PUT" and random.Random(f"{disk}-{int(turn)}").random() < STALLED_SHARE:
            time.sleep((1 - turn % 1) * STALL_S)

    def write(region):
        records = [{"id": f"x{at}", "vector": vector} for at, vector in enumerate(vectors(20, 384))]
        while time.monotonic() < began + RUN_S:
            status_of(lambda: random.choice(nodes).change(region, 40, upsert=records))
            time.sleep(0.5)

    bucket.hook = stall
    for region in regions:
        threading.Thread(target=write, args=(region,), daemon=True).start()
    most, ever, departures, before = 0, set(), 0, set()
    while time.monotonic() < began + RUN_S:
        aside = {node.url for node in nodes if is_aside(node)}
        most, ever, departures, before = (
            max(most, len(aside)),
            ever | aside,
            departures + len(aside - before),
            aside,
        )
        time.sleep(0.5)
    print(
        f"{len(ever)} of {NODES} like nodes stood aside, {departures} times in {RUN_S} s, and up "
        f"to {most} at once"
    )
    return most > -(-NODES // 4) or departures > NODES // 2


staged(main)
