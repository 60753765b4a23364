"""A retrain that meets the fortnightly erasure keeps a region's deletes, reads and syncs waiting
while four other regions are copied.

There is no fault. One region has 100 MB, which makes its epoch a large job, and eight have 20 MB.
Each connection to the bucket carries 10 MB a second. Fourteen days after they were loaded, the
second weekly retrain and their first erasure fall due. The writer means to log an epoch only when
it can regroup at once. But it gives the turn back before it logs, and the erasures that are in
line take it. All that is logged after the epoch then waits for those.

Right: a delete waits for its own region's regrouping at most (journal/whole-region-jobs.md). So it
takes no more than twice as long as during the first weekly retrain, plus 2 s. With CONTROL=1
nothing has been deleted in the other regions, so they need no erasure.
"""

import time

from bucket import staged
from weeks import CONTROL, DAY, HOUR, fast_node, load, set_time, slow_connection, time_delete


def main(rig, bucket):
    node = fast_node(rig, "s3://b/p")
    load(rig, "z", 26_000)
    for number in range(8):
        load(rig, f"r{number}", 5000, deletes=not CONTROL)
    tablet = rig.tablet("t", node.url, "z", flags=())
    tablet.sync()
    bucket.hook, ids = slow_connection, map(str, range(1, 26_000))

    def longest_delete_until(epoch):
        longest, deadline = 0, time.monotonic() + 300
        while True:
            is_last = node.call("GET", "/v1/regions/r7")["epoch"] >= epoch
            longest = max(longest, time_delete(node, tablet, "z", next(ids)))
            assert time.monotonic() < deadline, "the weekly retrain never came"
            if is_last:
                return longest

    epoch = node.call("GET", "/v1/regions/z")["epoch"]
    # The jump ends the node's idle connections, and the rig uses one again for a second.
    time.sleep(1.1)
    set_time(rig, 7 * DAY + HOUR / 2)
    alone = longest_delete_until(epoch + 1)
    time.sleep(5)
    set_time(rig, 14 * DAY + HOUR)
    together = longest_delete_until(epoch + 2)
    print(f"a delete took {alone:.1f} s in the first retrain, and {together:.1f} s in the second")
    return together > 2 * alone + 2


staged(main)
