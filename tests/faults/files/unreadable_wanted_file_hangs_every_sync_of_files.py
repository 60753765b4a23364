"""If the store can't read one wanted file, no sync of files ever returns.

A rule of the bucket has archived one old photo, so S3 answers its `HEAD` and refuses its `GET` with
`InvalidObjectState`. The node reports that as an outage of the whole store, and the tablet asks
again until the sync's time is up, or for ever if it has no limit. No call lets the app give up a
name.

Right: the sync ends within 30 s, with success or with a refusal, and the other file has arrived.
With CONTROL=1 that photo has been deleted instead.
"""

import time

from bucket import error, staged
from file_places import CONTROL, cloud, put, read, sync_files
from rig import status_of


def main(rig, bucket):
    node = cloud(rig, "s3://photos/files")
    old, manual = put(node, b"an old photo", "r"), put(node, b"a manual", "r")
    if CONTROL:
        rig.cli("files", "delete", "--region", "r", old)
    else:
        is_archived = lambda call: call.method == "GET" and call.name.endswith(old)  # noqa: E731
        bucket.hook = lambda call: is_archived(call) and error(403, "InvalidObjectState")
    tablet = rig.tablet("t", node.url)
    tablet.call("POST", "/v1/files/want", {"names": [old, manual]})
    began = time.monotonic()
    answer = status_of(lambda: sync_files(tablet, 40))
    seconds, has_manual = time.monotonic() - began, read(tablet, manual) is not None
    print(
        f"the sync answered {answer} after {seconds:.0f} s of its 40; the manual arrived: "
        f"{has_manual}"
    )
    return seconds > 30 or not has_manual


staged(main)
