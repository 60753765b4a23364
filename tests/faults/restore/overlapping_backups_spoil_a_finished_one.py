"""A first backup that overlaps with the next night's run ends up marked as interrupted.

A first backup takes long, and the same command is started again meanwhile, as a nightly job does.
One run finishes and exits 0, and `verify` passes the backup. The other run then misses the marker
`unfinished-backup`, concludes that the copy was emptied, and writes the marker again. From then on
`verify`, `backup --store COPY` and `restore` all refuse the whole backup, and tell the operator to
run the backup again. If the live store is gone by then, that can't be done.

Right: once a run has exited 0, the backup stays usable, whatever the other run does or says.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, bucket):
    node = node_on(rig, "s3://b/live")
    rig.load("r", vectors(500))
    is_copying, may_go_on = threading.Event(), threading.Event()

    def slow_blob(call):
        if (
            call.method == "PUT"
            and call.name.startswith("b/nightly/published/r/blobs/")
            and "slow" in call.headers["Authorization"]
        ):
            is_copying.set()
            may_go_on.wait(60)

    bucket.hook = slow_blob
    backup = ["backup", "--store", "s3://b/live", "s3://b/nightly"]
    with ThreadPoolExecutor() as pool:
        first = pool.submit(attempt, rig, *backup, AWS_ACCESS_KEY_ID="slow")
        assert is_copying.wait(60)
        if os.environ.get("CONTROL"):
            may_go_on.set()
            first.result()
        second = attempt(rig, *backup, limit_s=40)
        may_go_on.set()
        runs = [first.result(), second]
    print(f"the two runs: {[(code, last_line(said)) for code, said in runs]}")
    if all(code != 0 for code, _ in runs):
        print("neither run claims a backup")
        return 0
    node.kill()
    for name in bucket.names("b/live/"):
        del bucket.objects[name]
    code, said = attempt(rig, "backup", "--store", "s3://b/nightly", "s3://b/live-2")
    print(f"step 2 of the restore exits {code}: {last_line(said)}")
    return code != 0


staged(main)
