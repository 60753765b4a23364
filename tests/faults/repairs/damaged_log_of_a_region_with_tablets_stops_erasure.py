"""One flipped bit in the log of a region that has a tablet keeps another region's deleted captures
in uploads/, until the operator repairs the store. An object there doesn't say which regions refer
to it, so no sweep passes a log that it can't read. Needs faketime.

Right: with a retention of 7 days, region b's deleted captures are erased within 30.
CONTROL=1 damages nothing.
"""

import time

from boots import faketime_library
from bucket import node_on, staged, vectors
from steps import CONTROL

DAYS = 30


def main(rig, bucket):
    def set_day(day):
        (rig.dir / "next").write_text(f"+{int(day * 86400)}\n")
        (rig.dir / "next").replace(rig.dir / "clock")

    def capture(region):
        tablet = rig.tablet(f"t-{region}", node.url, region)
        ids = tablet.add(vectors(60, 384, seed=1))
        tablet.sync(), tablet.kill()
        return ids

    set_day(0)
    plain = rig.env
    rig.env = plain | {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "clock"),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = node_on(rig, "s3://b/p", "--retention-days", "7")
    rig.env = plain | {"CELLSYNC_URL": node.url}
    for at in range(10):
        node.upsert("a", [f"x{at}"], vectors(1, 384, seed=at))
    capture("a")
    others = set(bucket.names("b/p/uploads/"))
    node.delete("b", capture("b"))
    deleted = set(bucket.names("b/p/uploads/")) - others
    assert deleted
    if not CONTROL:
        slot = bucket.names("b/p/regions/a/slots/")[3]
        damaged = bytearray(bucket.objects[slot])
        damaged[40] ^= 1
        bucket.objects[slot] = bytes(damaged)
    node.restart()

    for step in range(1, 2 * DAYS + 1):
        set_day(step / 2), time.sleep(0.5)
        if not (kept := deleted.intersection(bucket.names("b/p/uploads/"))):
            break
    assert node.call("GET", "/v1/regions/b")["count"] == 0
    print(f"after {step / 2} days, b's deleted captures are still stored: {bool(kept)}")
    return bool(kept)


staged(main)
