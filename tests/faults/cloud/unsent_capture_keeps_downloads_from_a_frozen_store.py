"""Right: a tablet downloads what the store can serve, though its own capture can't be uploaded.

A new tablet with a right calendar saves one capture before its first sync. The bucket then refuses
writes, as a full or frozen one does, and answers reads. The tablet gets 503 and installs nothing,
as in 0.4.0. The refused writes are under regions/, probably for the survey that comes first.

With CONTROL=1 the tablet saves no capture.
"""

import os

from bucket import error, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node, base = node_on(rig, "s3://bucket/live"), vectors(200)
    node.upsert("r", [f"x{at}" for at in range(len(base))], base)
    other, tablet = rig.tablet("other", node.url), rig.tablet("t", node.url)
    versions = other.sync()["versions"]
    if not os.environ.get("CONTROL"):
        tablet.add(vectors(1, seed=1))
    bucket.hook = lambda call: error(403, "AccessDenied") if call.method == "PUT" else None
    status_of(lambda: tablet.sync(20))
    print(f"the cloud has {versions}, and the tablet {tablet.status()['versions']}")
    return "x0" not in tablet.ids(base[0])


staged(main)
