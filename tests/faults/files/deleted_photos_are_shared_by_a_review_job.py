"""An admin deletes some held photos by name, while the review job shares the same ones. The delete
first looks where each file is, and later removes only those paths. The share reads a file from the
inbox, and later writes it to the shared shelf. So both calls succeed, the delete counts every
photo, and afterwards another tablet downloads photos that were deleted "for good". There is no
fault: the store of files is a bucket that takes 20 ms for a read, and 300 ms for a write.

Right: after both calls have returned, a photo that the delete has counted can't be read.
"""

import os
import threading
import time

from bucket import staged
from file_steps import CONTROL, cloud, put, read, sync_files

PHOTOS = 200


def main(rig, bucket):
    node = cloud(rig, "s3://bucket/files", north="hold")
    tablet, other = (rig.tablet(name, node.url, "north") for name in "ab")
    names = [put(tablet, os.urandom(500)) for _ in range(PHOTOS)]
    assert sync_files(tablet)["pending_files"] == 0

    bucket.hook = lambda call: time.sleep(0.3 if call.method == "PUT" else 0.02)
    path, asked = "/v1/regions/north/files", {"names": names}
    sharing = threading.Thread(target=node.call, args=("POST", f"{path}/share", asked))
    sharing.start()
    if CONTROL:
        sharing.join()
    deleted = node.call("POST", f"{path}/delete", asked)["deleted"]
    sharing.join()
    bucket.hook = lambda _: None

    other.call("POST", "/v1/files/want", asked)
    sync_files(other)
    left = sum(read(other, name) is not None for name in names)
    print(
        f"the delete counted {deleted} of {PHOTOS} photos, and another tablet then fetched {left}"
    )
    return deleted + left > PHOTOS


staged(main)
