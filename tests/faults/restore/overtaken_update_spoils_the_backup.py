"""An update that another has overtaken goes on writing into the finished backup, and spoils it.

An update stalls on a read of the audit. The same command is run again, finishes, and exits 0. A new
region is made. The first update then goes on, copies the newer control log, and only then notices
that it has lost the backup. No marker hides what it wrote, so the backup names a region with no
log. `verify` fails, and `restore --lost-store` stops, though the live store is sound.

Right: the last finished backup stays usable.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, bucket):
    node = node_on(rig, "s3://b/live")
    node.upsert("r", ["a"], vectors(1))
    backup = ["backup", "--store", "s3://b/live", "s3://b/nightly"]
    rig.cli(*backup)
    is_stalled, may_go_on = threading.Event(), threading.Event()

    def stall(call):
        if (
            call.query.get("prefix") == "live/audit/slots/"
            and "slow" in call.headers["Authorization"]
        ):
            is_stalled.set()
            may_go_on.wait(60)

    bucket.hook = stall
    with ThreadPoolExecutor() as pool:
        first = pool.submit(attempt, rig, *backup, AWS_ACCESS_KEY_ID="slow")
        assert is_stalled.wait(60)
        if not os.environ.get("CONTROL"):
            print(f"the second update exits {attempt(rig, *backup, limit_s=40)[0]}")
        node.upsert("new", ["a"], vectors(1))
        may_go_on.set()
        print(f"the first: {first.result()}")
    node.kill()
    verified, faults = attempt(rig, "verify", "--store", "s3://b/nightly")
    restored, said = attempt(
        rig, "restore", "--store", "s3://b/nightly", "--lost-store", "s3://b/live"
    )
    print(
        f"verify exits {verified} ({faults.splitlines()[0][:40]}); restore exits {restored} "
        f"({last_line(said)[:90]})"
    )
    return bool(verified or restored)


staged(main)
