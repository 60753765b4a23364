"""Promotions ignore the limit of 20,000 unpublished records, so a delete waits behind all of them.

There is no fault. A region holds 300,000 captures, and the back office promotes them, 10,000 a call
and four calls at a time. Upserts would wait while 20,000 records are unpublished, "to keep that
wait short" (docs/publishing.md). Promotions are logged at once, however far publishing is behind.
So every read and sync of the region then waits until all are published.

Right: about 20,000 confirmed records at most are unpublished at any time. This allows 60,000.
"""

import functools
import operator
import os
import time
from concurrent.futures import ThreadPoolExecutor

from bucket import node_on, staged, vectors
from rig import Refused

CALLS, EACH, DIM = 30, 10_000, 64


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    rig.load("r", vectors(10_000, DIM))
    rig.cli("region", "r", "--captures", "hold")

    def capture(at):
        tablet = tablets[at]
        ids = tablet.add(vectors(CALLS * EACH // 3, DIM, seed=at + 1).astype(float).round(3))
        tablet.sync()
        tablet.kill()
        return ids

    tablets = [rig.tablet(f"t{at}", node.url) for at in range(3)]
    ids = functools.reduce(operator.iadd, ThreadPoolExecutor(3).map(capture, range(3)), [])
    versions, backlogs = [], []

    def write(call):
        some = ids[call * EACH : (call + 1) * EACH]
        for _ in range(20):
            try:
                if os.environ.get("CONTROL"):
                    records = zip(
                        some, vectors(EACH, DIM, seed=call + 9).astype(float).round(3), strict=False
                    )
                    versions.append(
                        node.change(
                            "r", upsert=[{"id": id_, "vector": vector} for id_, vector in records]
                        )
                    )
                else:
                    answer = node.call("POST", "/v1/regions/r/promote", {"ids": some})
                    assert not answer["skipped"]
                    versions.append(answer["version"])
                break
            except Refused as refusal:
                assert refusal.status == 429, refusal
        confirmed = list(versions)
        published = node.call("GET", "/v1/status")["regions"][0]["published"]
        backlogs.append(EACH * sum(version > published for version in confirmed))

    list(ThreadPoolExecutor(4).map(write, range(CALLS)))
    began = time.monotonic()
    node.call("GET", "/v1/regions/r/records/0", timeout=600)
    print(
        f"up to {max(backlogs)} confirmed records were unpublished, and a read then waited "
        f"{time.monotonic() - began:.0f} s"
    )
    return max(backlogs) > 60_000


staged(main)
