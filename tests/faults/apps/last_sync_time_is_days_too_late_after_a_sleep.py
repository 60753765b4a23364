"""A tablet sleeps for three days in the middle of a sync: it is stopped and its calendar moves on,
while its monotonic clock doesn't, as on Linux and Android. Meanwhile the cloud deletes a record.
Awake, it finishes the old download, and `last_sync_ms` says that it was in step just now. It still
finds the deleted record, and was last in step three days ago.

Right: `last_sync_ms` is when the cloud last named the version that the tablet has as its newest.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from bucket import staged
from link import Link
from rig import unit

DAY_MS = 86_400_000


def main(rig, _bucket):
    vectors = unit(np.random.default_rng(1).normal(size=(700, 384)))
    node = rig.node()
    rig.load("r", vectors[:200])
    link, clock = Link(node.port), rig.dir / "clock"
    clock.write_text("+0d")
    tablet = rig.tablet("t", link.url)
    tablet.env |= {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "DONT_FAKE_MONOTONIC": "1",
    }
    tablet.restart()
    tablet.sync(30)
    node.upsert("r", [f"n{i}" for i in range(500)], vectors[200:])
    link.bytes_per_s, before = 25_000, link.carried[1]
    with ThreadPoolExecutor(1) as pool:
        syncing = pool.submit(tablet.sync, 25)
        while link.carried[1] < before + 30_000 and not syncing.done():
            time.sleep(0.05)
        if os.environ.get("CONTROL"):
            syncing.result()
        tablet.pause()
        node.delete("r", ["7"])
        deleted_ms = time.time() * 1000
        clock.write_text("+3d")
        tablet.pause(False)
        syncing.result()
    late = (tablet.status()["last_sync_ms"] - deleted_ms) / DAY_MS
    is_stale = "7" in tablet.ids(vectors[7])
    print(
        f"last_sync_ms is {late:.2f} days after the delete; the deleted record is still found: "
        f"{is_stale}"
    )
    return is_stale and late > 1


staged(main)
