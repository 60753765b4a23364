"""A node keeps the whole answer of every promotion in memory for ten minutes, under no budget.

One job sends promotions to one node, one after another. Each names 10,000 ids of 128 bytes, which
is within the limits, and the answer lists them all. The node holds each answer for 600 s, in case
the request is repeated. It does so even for a request with no Idempotency-Key, which can't be
repeated, and even once the answer has left the table of 1,024 jobs. So the heap grows by 1.3 MB or
more for each call, until the node is killed.

Right: a node's memory is bounded (docs/capacity.md). When no request is under way, it holds well
under a GiB for a region of ten records. Refusing some calls with 429 would be right too.
"""

import json
import os
import re
import time
from pathlib import Path

from bucket import node_on, staged, vectors
from rig import status_of

CALLS, MOST_BYTES, ENOUGH_BYTES = 5000, 1 << 30, int(os.environ.get("STOP_AT_GIB", 3)) << 30


def heap_bytes(node):
    return float(re.search(r"^cellsync_heap_bytes (\S+)", node.call("GET", "/metrics"), re.M)[1])


def main(rig, _):
    node = node_on(rig, "s3://b/p")
    rig.load("r", vectors(10))
    rig.cli("region", "r", "--captures", "hold")
    ids = [f"tablet-1/{at:0119}" for at in range(10_000)]
    # The same id each time makes as long a request, and a short answer.
    body = json.dumps({"ids": ids[:1] * len(ids) if os.environ.get("CONTROL") else ids}).encode()
    began, done = time.monotonic(), 0
    for call in range(CALLS):
        status = status_of(lambda: node.call("POST", "/v1/regions/r/promote", body))
        assert status in (200, 429), status
        done += status == 200
        if time.monotonic() > began + 120 or (call % 50 == 0 and heap_bytes(node) > ENOUGH_BYTES):
            break
    took = time.monotonic() - began
    time.sleep(15)
    held = heap_bytes(node)
    resident = (
        int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])
        << 10
    )
    print(
        f"15 s after {done} promotions in {took:.0f} s, the idle node has {held / 2**30:.2f} GiB "
        f"of heap, and {resident / 2**30:.2f} GiB resident"
    )
    return held > MOST_BYTES


staged(main)
