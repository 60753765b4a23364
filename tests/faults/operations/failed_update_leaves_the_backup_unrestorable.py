"""An update that meets damage says "the last backup stays as it was", and leaves it unrestorable.

A new slot of region a is damaged in the store. The update gives up, and removes what it has copied.
But it doesn't wait for its writes that are under way. One of them, a new slot of region b, takes a
little longer, and lands after the clean-up. The backup now has a gap in b's log. So the store is
damaged, and its backup fails `verify` and can't be restored. Folders show the same, now and then.

Right: the last finished backup stays usable. CONTROL=1 leaves the damage out.
"""

import os
import threading
import time

from bucket import attempt, last_line, node_on, staged, vectors

LIVE, NIGHTLY, RESTORED = "s3://b/live", "s3://b/nightly", "s3://b/live-2"


def main(rig, bucket):
    node = node_on(rig, LIVE)
    for region in "ab":
        node.upsert(region, ["old"], vectors(1))
    rig.cli("backup", "--store", LIVE, NIGHTLY)
    for number in range(4):
        for region in "ab":
            node.upsert(region, [f"new-{number}"], vectors(1))
    node.kill()

    damaged = bucket.names("b/live/regions/a/slots/")[-1]
    slow = bucket.names("b/live/regions/b/slots/")[-1].replace("/live/", "/nightly/")
    if not os.environ.get("CONTROL"):
        data = bytearray(bucket.objects[damaged])
        data[30] ^= 1
        bucket.objects[damaged] = bytes(data)
    began, landed = threading.Event(), threading.Event()

    def hook(call):
        if (call.method, call.name) == ("GET", damaged):
            began.wait(20)
        if (call.method, call.name) == ("PUT", slow) and not began.is_set():
            began.set()
            deadline = time.monotonic() + 5
            while "b/nightly/unfinished-update" in bucket.objects and time.monotonic() < deadline:
                time.sleep(0.01)
            with bucket.lock:
                answer = bucket.decide(call)
            landed.set()
            return answer
        return None

    bucket.hook = hook
    status, said = attempt(rig, "backup", "--store", LIVE, NIGHTLY)
    print(f"the update exits {status}: {last_line(said)}")
    assert landed.wait(20)
    faults, said = attempt(rig, "verify", "--store", NIGHTLY)
    print(f"verify exits {faults}: {said}")
    attempt(rig, "backup", "--store", NIGHTLY, RESTORED)
    status, said = attempt(rig, "restore", "--store", RESTORED, "--accept-loss")
    print(f"restore exits {status}: {last_line(said)}")
    return bool(faults or status)


staged(main)
