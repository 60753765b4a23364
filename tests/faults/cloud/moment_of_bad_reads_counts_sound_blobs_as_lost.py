"""A moment of bad reads has a node give up sound blobs, and a valid rollback then fails for good.

For the length of one search, the bucket answers 404 for blobs that it has. The search starts the
repair at once, so the second look falls into the same moment. The blobs count as lost from then on,
though the store is sound.

Right: a rollback reaches seven days back (P54), if no object is lost. CONTROL=1 has no bad reads.
"""

import os
import shutil
import time

from bucket import attempt, error, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    def deny_blobs(call):
        return error(404, "NoSuchKey") if call.method == "GET" and "/blobs/" in call.name else None

    def search():
        body = {"vector": vectors(1)[0]}
        return status_of(lambda: node.call("POST", "/v1/regions/r/search", body))

    node = node_on(rig, "s3://b/live")
    rig.load("r", vectors(3000))
    version = node.change("r", delete=["1"])
    node.change("r", delete=["2"])
    assert search() == 200
    node.kill()
    shutil.rmtree(rig.dir / "node0")
    node.start()
    node.call("GET", "/v1/regions/r")

    if not os.environ.get("CONTROL"):
        bucket.hook = deny_blobs
    began, status = time.monotonic(), search()
    bucket.hook = lambda _: None
    print(f"one search of {time.monotonic() - began:.2f} s got {status}")
    time.sleep(8)
    assert search() == 200
    rig.cli("verify", "--store", "s3://b/live")

    code, text = attempt(rig, "rollback", "--region", "r", version)
    print(f"the rollback exits {code}: {last_line(text)}")
    if code:
        node.restart()
        print("after a restart:", last_line(attempt(rig, "rollback", "--region", "r", version)[1]))
    return code != 0


staged(main)
