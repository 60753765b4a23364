"""A full tablet that has been away for 24 days never gets a delete from syncs of 10 s, on a perfect
link.

There is no fault. A region of 2M records takes the brief's 55,000 changes of 23 days, and a
retrain. Its packs expire, so the tablet compares. That takes it about a minute of processor time,
in a pass over all its records for each part of the sketch and of the proof. What it has fetched is
kept, but not what it has worked out. So each sync begins again with the first pass, and times out
before it gets as far as the last one did.

Right: "A sync can be bounded, and however it ends, the next goes on from where it stopped"
(docs/app-guide.md). Twenty syncs of 10 s bring the deletes. CONTROL=1 makes one sync of 200 s.
"""

import time

from bucket import staged, vectors
from link import DOWN, Link
from rig import status_of
from weeks import CONTROL, DAY, fast_node, set_time

RECORDS, CHANGES = 2_000_000, 27_600


def main(rig, _):
    node = fast_node(rig, rig.dir / "store")
    rig.load("r", vectors(RECORDS, dim=8))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    tablet.sync(), tablet.settle()
    node.delete("r", [str(at) for at in range(CHANGES)])
    node.upsert("r", [f"new-{at}" for at in range(CHANGES)], vectors(CHANGES, dim=8, seed=1))
    epoch = node.call("GET", "/v1/regions/r")["epoch"]
    set_time(rig, 24 * DAY)
    while node.call("GET", "/v1/regions/r")["epoch"] == epoch:
        time.sleep(1)
    time.sleep(10)
    set_time(rig, 24.5 * DAY)
    time.sleep(5)

    calls, fetched, began = [200] if CONTROL else [10] * 20, [], time.monotonic()
    for timeout_s in calls:
        before = link.carried[DOWN]
        status = status_of(lambda: tablet.sync(timeout_s))
        fetched.append((link.carried[DOWN] - before) // 1000)
        if status == 200:
            break
    is_stale = status_of(lambda: tablet.call("GET", "/v1/records/0")) == 200
    print(
        f"the syncs fetched {fetched} KB in {time.monotonic() - began:.0f} s, and the tablet "
        f"{'still has' if is_stale else 'has dropped'} a deleted record"
    )
    return is_stale


staged(main)
