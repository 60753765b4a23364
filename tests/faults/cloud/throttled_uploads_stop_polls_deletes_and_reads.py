"""In a shift change the bucket answers 503 SlowDown to writes under `uploads/`, as S3 does for
minutes while it splits its busiest prefix. Every other call of the store is answered at once. The
node goes on starting up to ten objects of uploads a second, and each keeps one of the node's 128
turns for short calls while it pauses and tries again, for up to five minutes, though its uploaders
have long gone. Once the turns are all taken, the node makes no other call. It can't check a token,
so polls, reads, deletes and revocations all fail, in regions that have no upload too.

Right: "Polls, surveys, deletes and downloads need no seat, so they go first" (docs/capacity.md).
Captures must wait, but a delete in a quiet region is confirmed and reaches its tablet within
PATIENCE_S. CONTROL=1 throttles nothing.
"""

import time

from bucket import error, node_on, staged, vectors
from load import CONTROL, shift_change
from rig import status_of

CLIENTS, THROTTLE_S, PATIENCE_S = 150, 100, 10


def main(rig, bucket):
    node, base = node_on(rig, "s3://b/p"), vectors(100, 384)
    size = ["--clients", CLIENTS, "--regions", 2, "--vectors", 300, "--changes", 0]
    shift_change(rig, [node.url], *size)
    node.upsert("quiet", [str(at) for at in range(100)], base)
    tablet = rig.tablet("t", node.url, "quiet", flags=())
    tablet.sync()

    def store(call):
        if call.method == "PUT" and call.name.startswith("b/p/uploads/"):
            # Nothing reads a held capture here, so its bytes needn't be kept.
            return (200, b"", {"ETag": '"1"'}) if CONTROL else error(503, "SlowDown")
        return None

    bucket.hook, began, longest = store, time.monotonic(), 0
    for at in range(100):
        asked = time.monotonic()
        status = status_of(lambda: node.change("quiet", 3 * PATIENCE_S, delete=[str(at)]))
        while status == 200 and str(at) in tablet.ids(base[at], 1):
            if time.monotonic() > asked + 3 * PATIENCE_S:
                break
            time.sleep(0.1)
        longest = max(longest, time.monotonic() - asked)
        if status != 200 or longest > PATIENCE_S or time.monotonic() > began + THROTTLE_S:
            break
        time.sleep(2)
    revoked = status_of(lambda: node.call("DELETE", "/v1/devices/t", timeout=3 * PATIENCE_S))
    print(
        f"after {asked - began:.0f} s a delete in a quiet region got {status or 'no answer'}, and "
        f"a "
        f"revocation {revoked or 'no answer'}; the slowest delete took {longest:.1f} s"
    )
    return status != 200 or revoked != 200 or longest > PATIENCE_S


staged(main)
