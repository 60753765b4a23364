"""One flipped bit in a quiet region's log stops the erasure of every other region's uploads.

Region b shares 60 captures, and the back office deletes them. Region a has never had a capture. A
slot of a, long since published and with no checkpoint after it, is damaged, and the node restarts.
Each sweep of uploads/ then fails at a's fence. The node's clocks are stepped on by half a day at a
time (libfaketime), to 60 days.

Right: b's deleted captures have left uploads/ within 46 days. Damage to a may delay only what a
refers to. CONTROL=1 damages nothing.
"""

import os
import time

from boots import faketime_library
from bucket import node_on, staged, vectors

DAYS = 60


def main(rig, bucket):
    def set_day(day):
        (rig.dir / "next").write_text(f"+{int(day * 86400)}\n")
        (rig.dir / "next").replace(rig.dir / "clock")

    set_day(0)
    plain = rig.env
    rig.env = plain | {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "clock"),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = node_on(rig, "s3://b/p")
    rig.env = plain | {"CELLSYNC_URL": node.url}
    for at in range(10):
        node.upsert("a", [f"x{at}"], vectors(1, 384, seed=at))
    node.call("GET", "/v1/regions/a")
    tablet = rig.tablet("t", node.url, "b")
    ids = tablet.add(vectors(60, 384, seed=1))
    tablet.sync()
    tablet.kill()
    node.delete("b", ids)
    deleted = bucket.names("b/p/uploads/")
    assert deleted
    if not os.environ.get("CONTROL"):
        slot = bucket.names("b/p/regions/a/slots/")[3]
        damaged = bytearray(bucket.objects[slot])
        damaged[40] ^= 1
        bucket.objects[slot] = bytes(damaged)
    node.restart()

    for step in range(1, 2 * DAYS + 1):
        set_day(step / 2)
        time.sleep(0.5)
        if not (kept := [name for name in deleted if name in bucket.objects]):
            break
    assert node.call("GET", "/v1/regions/b")["count"] == 0
    print(f"after {step / 2} days, b's deleted captures are still stored: {bool(kept)}")
    return bool(kept)


staged(main)
