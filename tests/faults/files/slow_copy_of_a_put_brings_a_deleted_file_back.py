"""The bucket is slow with one write of a file, so the node sends it again, and confirms the file by
that copy. The office then deletes the file "for good". The first copy lands a few seconds later.

The file is listed again, and a tablet fetches it.

Right: the file stays deleted. With CONTROL=1 no write is slow.
"""

import os
import threading
import time

from bucket import node_on, staged, vectors
from steps import CONTROL, read, save, sync_files

SLOW_S = 15


def main(rig, bucket):
    node = node_on(rig, rig.dir / "store", "--files", "s3://bucket/files")
    node.upsert("r", ["a"], vectors(1))
    tablet, other = rig.tablet("t", node.url), rig.tablet("u", node.url)
    [save(tablet, os.urandom(50_000)) for _ in range(40)], sync_files(tablet)
    name, first = save(tablet, os.urandom(50_000)), threading.Lock()

    def delay(call):
        if (
            call.method == "PUT"
            and call.name.endswith(name)
            and first.acquire(False)
            and not CONTROL
        ):
            time.sleep(SLOW_S)

    bucket.hook, began = delay, time.monotonic()
    sync_files(tablet)
    print(f"the file was confirmed after {time.monotonic() - began:.1f} s")
    assert first.locked()
    assert time.monotonic() < began + SLOW_S
    assert rig.cli("files", "delete", "--region", "r", name) == "deleted 1 files"
    time.sleep(max(0, began + SLOW_S + 2 - time.monotonic()) * (not CONTROL))
    other.call("POST", "/v1/files/want", {"names": [name]}), sync_files(other)
    has_it = bool(read(other, f"/v1/files/{name}"))
    print(f"another tablet has the deleted file: {has_it}")
    return has_it


staged(main)
