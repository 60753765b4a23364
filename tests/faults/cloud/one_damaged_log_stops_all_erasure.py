"""One flipped bit in one region's log stops the erasure of every other region's uploads.

Region b shares captures. A tablet uploads 60, and the back office deletes them. An old slot of
region a, long since published, gets one flipped bit. Both regions go on answering. But each sweep
of uploads/ first collects every region's log, and gives up at a's. So b's deleted captures stay in
the store for good. The node's clocks are stepped on by half a day at a time (libfaketime), to 60
days.

Right: b's deleted captures have left uploads/ within 46 days. Damage to a may delay only what a
refers to.
"""

import os
import time
from pathlib import Path

from bucket import node_on, staged, vectors

DAYS = 60


def main(rig, bucket):
    library = os.environ.get("FAKETIME_LIB") or str(
        next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    )

    def set_day(day):
        (rig.dir / "next").write_text(f"+{int(day * 86400)}\n")
        (rig.dir / "next").replace(rig.dir / "clock")

    set_day(0)
    plain = rig.env
    rig.env = plain | {
        "LD_PRELOAD": library,
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "clock"),
        "FAKETIME_NO_CACHE": "1",
    }
    node = node_on(rig, "s3://b/p")
    rig.env = plain | {"CELLSYNC_URL": node.url}

    for at in range(200):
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

    for step in range(1, 2 * DAYS + 1):
        set_day(step / 2)
        time.sleep(0.6)
        if not (kept := [name for name in deleted if name in bucket.objects]):
            break
    assert [node.call("GET", f"/v1/regions/{region}")["count"] for region in "ab"] == [200, 0]
    failures = node.log.read_text().count("couldn't collect error")
    print(
        f"after {step / 2} days and {failures} failed sweeps, b's deleted captures are still "
        f"stored: {bool(kept)}"
    )
    return bool(kept)


staged(main)
