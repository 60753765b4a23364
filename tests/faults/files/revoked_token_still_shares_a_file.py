"""A stolen tablet sends a file while the bucket of files is slow to read. Its token is revoked
meanwhile.

The node begins to write the file only after the revocation has returned, and the region's tablets
can fetch it.

Right: no write begins after the revocation. With CONTROL=1 the token is revoked first.
It needs the Python package blake3.
"""

import contextlib
import os
import threading
import time

from blake3 import blake3
from bucket import node_on, staged, vectors
from rig import Server, status_of
from steps import CONTROL


def main(rig, bucket):
    node = node_on(rig, rig.dir / "store", "--files", "s3://bucket/files")
    node.upsert("r", ["a"], vectors(1)), node.call("POST", "/v1/regions/r/files", b"a manual")
    token, data = rig.cli("enroll", "t", "--region", "r"), os.urandom(50_000)
    name, revoked, late = blake3(data).hexdigest(), threading.Event(), []

    is_reading = threading.Event()

    def delay(call):
        if call.method == "GET":
            is_reading.set(), time.sleep(2)
        if call.method == "PUT" and name in call.name and revoked.is_set():
            late.append(call.name)

    def send():
        with contextlib.suppress(ValueError):  # a confirmation is no text
            status_of(
                lambda: Server.call(
                    node, "POST", f"/sync/v1/regions/r/files/{name}", data, key=token
                )
            )

    bucket.hook, sender = delay, threading.Thread(target=send)
    CONTROL or (sender.start(), time.sleep(0.3))
    assert CONTROL or is_reading.wait(30)
    rig.cli("revoke", "t"), revoked.set()
    CONTROL and sender.start()
    sender.join(), time.sleep(0.5)
    print(f"{len(late)} writes began after the revocation had returned: {[it[:30] for it in late]}")
    return bool(late)


staged(main)
