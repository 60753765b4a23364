"""One tablet, with one folder and no clock battery, starts each boot in 1970. Offline, over
several boots, it deletes captures and adds their corrections. Its survey then records a date
for each open. The bucket takes some of those and fails the others for a few seconds, and the
app is restarted. The next survey dates the missing opens anew, as late as possible, which is
now after the recorded dates of later opens. So deletes end the corrections that followed them,
and deleted captures return. Needs faketime and unshare.

Right: a tablet's own writes take effect in their order, and an add stays until it is deleted.
"""

import os
import time

from boots import add, boot, close, delete, found
from bucket import node_on, staged, vectors
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))


OPENS = 10


def main(rig, bucket):
    node = node_on(rig, "s3://b/store")
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    for n in range(OPENS):
        close(tablet)
        boot(rig, tablet, "@1970-01-02 00:10:00")
        if n > 0:
            add(tablet, f"fixed{n - 1}", "new"), delete(tablet, f"gone{n - 1}")
        if n < OPENS - 1:
            delete(tablet, f"fixed{n}"), add(tablet, f"gone{n}", "mistake")
    close(tablet)
    time.sleep(4)
    boot(rig, tablet, "@1970-01-02 00:00:00")
    before, seen = set(found(tablet)), {}

    def fail_every_other(call):
        with bucket.lock:
            is_date = call.method == "PUT" and "/dates/" in call.name
            fails = is_date and seen.setdefault(call.name, len(seen) % 2 == 0)
        return (503, b"", {}) if fails else None

    if not CONTROL:
        bucket.hook = fail_every_other
        status_of(lambda: tablet.sync(4))
    close(tablet), node.restart()
    bucket.hook = lambda call: None
    time.sleep(3)
    tablet.start()
    overruled = tablet.sync()["overruled_writes"]
    here, there = set(found(tablet)), set(found(node, "/v1/regions/r/search"))
    print(f"lost: {sorted(before - there)}; back: {sorted(there - before)}; overruled: {overruled}")
    return not here == there == before


staged(main)
