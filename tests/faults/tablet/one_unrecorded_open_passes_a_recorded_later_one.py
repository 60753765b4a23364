"""One tablet with one folder deletes a capture offline, with a right calendar. Its battery runs
flat, and it boots in 1970. It adds the correction and syncs. The cloud records that open's
date, and the link drops before the reply. At its next boot its calendar is 12 s slow. The
survey moves the delete by that error, past the recorded date of the correction, which it then
ends. Needs faketime and unshare.

Right: a tablet's own writes take effect in their order, and an add stays until it is deleted.
"""

import os
import time

from boots import add, boot, close, delete, found
from bucket import node_on, staged, vectors
from link import Link
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, bucket):
    node = node_on(rig, "s3://b/store")
    node.upsert("r", ["a"], vectors(1))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    add(tablet, "k", "old"), tablet.sync()
    tablet.restart()
    delete(tablet, "k"), close(tablet)
    time.sleep(3)
    boot(rig, tablet, "@1970-01-02 00:00:00")
    add(tablet, "k", "new")

    def cut(call):
        link.online &= not (call.method == "PUT" and "/dates/" in call.name)

    if not CONTROL:
        bucket.hook = cut
        status_of(lambda: tablet.sync(3))
    close(tablet)
    time.sleep(9)
    bucket.hook, link.online = lambda call: None, True
    boot(rig, tablet, "-12")
    overruled = tablet.sync()["overruled_writes"]
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}; overruled: {overruled}")
    return not here == there == {"t/k": "new"}


staged(main)
