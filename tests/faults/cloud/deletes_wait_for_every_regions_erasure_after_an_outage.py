"""After an outage in which their erasure fell due, a node's regions publish no delete until the
node has copied them, one after another.

Twelve regions of 20 MB are loaded on one day. The bucket is down for 20 hours from just before
their fourteenth day, while the node runs. Each of its connections carries 10 MB a second. Once it
is back, the office deletes a record in each region. A region whose rewrite is overdue is rewritten
before its next version, and a node rewrites one region at a time. So the last region's delete, and
every read and sync behind it, waits for twelve copies.

Right: "The wait is one copy of the region" (journal/bugs/outage-put-erasure-off.md), if any. No
delete takes 17 s, which is three copies. With CONTROL=1 the outage ends before the erasure is due.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from bucket import error, staged
from rig import status_of
from weeks import CONTROL, DAY, HOUR, fast_node, load, set_time, slow_connection, until_quiet

REGIONS = [f"r{number}" for number in range(12)]


def main(rig, bucket):
    node = fast_node(rig, "s3://b/p")
    for region in REGIONS:
        load(rig, region, 5000)
    tablets = {it: rig.tablet(f"t-{it}", node.url, it) for it in REGIONS}

    def delete(region, id_="2"):
        while status_of(lambda: node.change(region, delete=[id_])) != 200:
            time.sleep(0.5)
        began = time.monotonic()
        tablets[region].sync()
        assert status_of(lambda: tablets[region].call("GET", f"/v1/records/{id_}")) == 404
        return time.monotonic() - began

    start = (12 if CONTROL else 14) * DAY - HOUR
    set_time(rig, start)
    until_quiet(bucket)
    for region in REGIONS:
        delete(region, "1")
    bucket.hook = lambda call: error(403, "AllAccessDisabled")
    set_time(rig, start + 20 * HOUR)
    time.sleep(3)
    bucket.hook = slow_connection
    waits = sorted(ThreadPoolExecutor(len(REGIONS)).map(delete, REGIONS))
    print("the deletes reached their tablets after", *(f"{wait:.0f}" for wait in waits), "s")
    return waits[-1] > 17


staged(main)
