"""A second `restore` command, even one that is refused, makes a running restore lose the lost
writes.

A restore is waiting for a slow write to the bucket: the first slot of a region's graft, which it
stores last. Meanwhile someone types `cellsync restore --store COPY` with no other option, and is
refused. But before it checks its options, that command removes the "unfinished" graft. The first
restore then stores its one slot, never checks that the others are there, and exits 0: "carried over
6 captures, 1 deleted ids". The feed has no capture, and the deleted record is back. The tablet is
gone, so nothing sends those captures again.

Right: a restore that exits 0 has carried everything over. Either command may be refused.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node = node_on(rig, "s3://b/live")
    rig.load("r", vectors(50))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", "s3://b/live", "s3://b/live-2")
    first_slot = (
        f"b/live-2/regions/r/slots/{len(bucket.names('b/live-2/regions/r/slots/')) + 1:016}"
    )
    for seed in range(1, 7):
        tablet.add(vectors(1, seed=seed))
        tablet.sync()
    node.delete("r", ["0"])
    node.kill(), tablet.kill()

    is_waiting, may_go_on = threading.Event(), threading.Event()

    def slow_write(call):
        if call.method == "PUT" and call.name == first_slot:
            is_waiting.set()
            may_go_on.wait(60)

    bucket.hook = slow_write
    restore = ["restore", "--store", "s3://b/live-2", "--lost-store", "s3://b/live"]
    with ThreadPoolExecutor() as pool:
        first = pool.submit(attempt, rig, *restore)
        assert is_waiting.wait(150)
        if not os.environ.get("CONTROL"):
            code, said = attempt(rig, "restore", "--store", "s3://b/live-2", limit_s=20)
            print(f"the second command exits {code}: {last_line(said)[:80]}")
        may_go_on.set()
        code, said = first.result()
    print(
        f"the first exits {code}: "
        f"{[line for line in said.splitlines() if 'carried' in line or 'error' in line]}"
    )
    if code:
        rig.cli(*restore)
    node = node_on(rig, "s3://b/live-2")
    captures, deleted = (
        len(node.feed("r")),
        status_of(lambda: node.call("GET", "/v1/regions/r/records/0")),
    )
    print(f"the feed has {captures} of 6 captures, and a read of the deleted record gets {deleted}")
    return captures != 6 or deleted != 404


staged(main)
