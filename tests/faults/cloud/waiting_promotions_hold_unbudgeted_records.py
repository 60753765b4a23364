"""Each promotion that waits for its commit holds all of its captures in memory, under no budget.

A region holds 10,000 captures of 384 values, with payloads of 3 KB. The bucket stalls that region's
commits for 20 s, and meanwhile one key sends 60 promotions of those ids, as workers or retries with
new keys would. The node lets each in by the length of its body, 90 KB. Each then reads its 45 MB of
records, and keeps them until its own commit.

Right: docs/capacity.md gives what promotions have read 128 MiB, and one key's writes to a region
512 MiB. So the node stays under 1.5 GiB. Making promotions wait, or refusing some with 429, would
be right.
"""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bucket import node_on, staged, vectors
from rig import status_of

CALLS, STALL_S = 60, 20


def main(rig, bucket):
    node = node_on(rig, "s3://b/p")
    node.upsert("r", ["first"], vectors(1, 384))
    rig.cli("region", "r", "--captures", "hold")
    tablet, ids = rig.tablet("t", node.url), []
    for start in range(0, 10_000, 1000):
        rows = enumerate(vectors(1000, 384, seed=start), start)
        records = [
            {"key": str(at), "vector": vector, "payload": {"note": "worn " * 600}}
            for at, vector in rows
        ]
        ids += tablet.call("POST", "/v1/add", {"records": records})["ids"]
    tablet.sync()
    tablet.kill()

    end = time.monotonic() + STALL_S

    def stall(call):
        if call.method == "PUT" and "/regions/r/slots/" in call.name:
            time.sleep(max(0, end - time.monotonic()))

    bucket.hook = stall

    def promote(_):
        return status_of(lambda: node.call("POST", "/v1/regions/r/promote", {"ids": ids}))

    statuses = list(
        ThreadPoolExecutor(1 if os.environ.get("CONTROL") else CALLS).map(promote, range(CALLS))
    )
    assert 200 in statuses, statuses
    peak = (
        int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])
        << 10
    )
    print(
        f"the node took {statuses.count(200)} of {CALLS} promotions, and peaked at "
        f"{peak / 2**30:.2f} GiB"
    )
    return peak > 3 << 29


staged(main)
