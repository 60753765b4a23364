"""A lost tablet and its replacement have each captured `photo-1`. The replacement's is in the
cloud. The lost tablet turns up and syncs. Just after its upload, the bucket answers 500 for 1.5 s.

The node gives up the search for conflicts, and the tablet takes that as an answer. Its sync
succeeds with nothing pending and no error, yet the conflict is listed neither for the office nor
for the app. The tablet's capture has lost, and `overruled_writes` is 0. So the tablet is put away
for good.

Right: once the sync that brought the second write has succeeded, the conflict is listed. The sync
may wait, or fail. With CONTROL=1 the bucket doesn't fail.
"""

import time

from bucket import error, node_on, staged, vectors
from rig import status_of
from twins import CONTROL, capture, listed


def main(rig, bucket):
    node = node_on(rig, "s3://bucket/cloud")
    node.upsert("r", ["manual"], vectors(1))
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    token = rig.cli("enroll", "t", "--region", "r")
    lost, new = (rig.tablet_on(it, node.url, token, ["--manual-sync"]) for it in ("lost", "new"))
    lost.sync(60)
    capture(lost, "photo-1", "cracked insulator")
    capture(new, "photo-1", "a sound pole"), new.sync(60)

    began = []

    def outage(call):
        if call.method == "PUT" and "/conflicts/" in call.name and not began and not CONTROL:
            began.append(time.monotonic())
        return error(500, "Internal") if began and time.monotonic() < began[0] + 1.5 else None

    bucket.hook = outage
    assert any(status_of(lambda: lost.sync(60)) == 200 for _ in range(5))
    status = lost.status()
    lost.kill(), time.sleep(3)
    assert began or CONTROL
    in_office = listed(node)
    print(
        f"the sync succeeded with {status['pending']} pending, {status['overruled_writes']} "
        f"overruled "
        f"and the error {status['last_error']}; conflicts listed: {len(in_office)} in the office, "
        f"{len(status['conflicts'])} in the app"
    )
    return in_office != ["t/photo-1"]


staged(main)
