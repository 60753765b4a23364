"""A rollback that is not yet confirmed holds up every read and sync of its region, while it rereads
the log.

There is no fault. A region of ten records has had 8,000 small writes, which is under three days at
the manual's rate of one in 30 s. The bucket then takes 20 ms for a read and 40 ms for a write, as
S3 does, and an operator rolls those writes back. The rollback reads those slots once as a
rehearsal, is logged, and reads them all again, 16 at a time. Reads and syncs wait for the log's
newest version, and not for the newest that was confirmed. So they wait for all of that second pass.

Right: a read or a sync waits only for writes that were confirmed before it (docs/publishing.md).
None takes 10 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from bucket import node_on, staged, vectors

WRITES = 8000


def main(rig, bucket):
    node = node_on(rig, "s3://b/p")
    for at, vector in enumerate(vectors(WRITES)):
        newest = node.change("r", upsert=[{"id": str(at % 10), "vector": vector}])
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    bucket.hook = lambda call: time.sleep(0.02 if call.method == "GET" else 0.04)

    def longest(call):
        times = []
        while not rollback.done():
            began = time.monotonic()
            call()
            times.append(time.monotonic() - began)
            time.sleep(0.5)
        return max(times)

    pool, version = ThreadPoolExecutor(3), newest - 10 if os.environ.get("CONTROL") else 10
    rollback = pool.submit(
        node.call, "POST", "/v1/regions/r/rollback", {"version": version}, timeout=400
    )
    read, sync = pool.map(
        longest,
        [
            lambda: node.call("GET", "/v1/regions/r/records/0", timeout=400),
            lambda: tablet.sync(400),
        ],
    )
    rollback.result()
    print(
        f"during the rollback of a region of ten records, a read waited {read:.0f} s, and a sync "
        f"{sync:.0f} s"
    )
    return max(read, sync) > 10


staged(main)
