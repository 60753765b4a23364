"""A key begins to delete all of a region's files by age, which takes a while on a large bucket:
here a listing takes 4 s. The operator revokes that key before any file has gone. The revocation
returns, and the command ends with 401. The node goes on all the same, and then erases every file.
The same holds for a reviewer's key that is sharing held photos. With CONTROL=1 the keys are revoked
first.

Right: once a revocation has returned, its key begins no removal and shares no further file.
"""

import os
import threading
import time

from bucket import attempt, last_line, staged
from file_steps import CONTROL, cloud, put, sync_files


def revoke_during(rig, bucket, kind, command, is_slow, delay_s):
    """Runs a command with a new key, and revokes that at the store's first slow call."""
    key, has_begun = rig.cli("keys", "create", "--name", "job", *kind), threading.Event()
    bucket.hook = lambda call: (has_begun.set(), time.sleep(delay_s))[1] if is_slow(call) else None

    def run():
        return print(last_line(attempt(rig, "files", *command, CELLSYNC_ADMIN_KEY=key)[1]))

    job = threading.Thread(target=run)
    if CONTROL:
        rig.cli("keys", "revoke", "job")
    job.start()
    if not CONTROL:
        assert has_begun.wait(30)
        rig.cli("keys", "revoke", "job")
    before = set(bucket.names("bucket/files/"))
    job.join()
    time.sleep(10)
    bucket.hook = lambda _: None
    return before, set(bucket.names("bucket/files/"))


def main(rig, bucket):
    node = cloud(rig, "s3://bucket/files", north="hold")
    tablet = rig.tablet("t", node.url, "north")
    names = [put(tablet, os.urandom(500)) for _ in range(100)]
    sync_files(tablet)

    command = ["share", "--region", "north", *names]

    def is_read(call):
        return call.method == "GET" and "/inbox/" in call.name

    before, after = revoke_during(rig, bucket, ["--reviewer"], command, is_read, 2)
    shared = len(after - before)

    command = ["delete", "--region", "north", "--older-than-days", "0", "--yes"]
    before, after = revoke_during(
        rig, bucket, [], command, lambda call: "list-type" in call.query, 4
    )
    erased = len(before - after)
    print(
        f"after their revocations had returned, one key shared {shared} files and one erased "
        f"{erased}"
    )
    return shared + erased > 0


staged(main)
