"""Bytes that change under a running tablet give wrong answers that say `complete: true`.

A tablet has searched all of its leaves and used a filter, so those have passed their checks. Then a
page of each file of its leaves and field index turns to zeros, as when one is evicted and the flash
gives it back wrongly with no error. Nothing checks them again until the daily scrub or a restart.

Right: a complete answer covers the whole version, as it did before.
"""

import os
import time

import numpy as np
from bucket import staged
from rig import unit

COUNT = 10_000
vectors = unit(np.random.default_rng(8).normal(size=(COUNT, 64)))


def look(tablet):
    counted = tablet.call("POST", "/v1/count", {"by": "year"})
    miscounted = (
        abs(COUNT - sum(group["count"] for group in counted["groups"])) * counted["complete"]
    )
    for year in range(1950, 2000):
        counted = tablet.call("POST", "/v1/count", {"filter": {"year": year}})
        miscounted += abs(COUNT // 50 - counted["count"]) * counted["complete"]
    answers = ((str(i), tablet.search(vectors[i], 1)) for i in range(0, COUNT, 2))
    return sum(it["complete"] and it["hits"][0]["id"] != id_ for id_, it in answers), miscounted


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 64, "metric": "cosine"})

    def payload(i):
        return {"serial": f"SN{i:06}", "year": 1950 + i % 50}

    node.change(
        "r",
        upsert=[{"id": str(i), "vector": vectors[i], "payload": payload(i)} for i in range(COUNT)],
    )
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    tablet.settle()
    assert look(tablet) == (0, 0)
    for file in [] if os.environ.get("CONTROL") else rig.dir.glob("t/index/r/replica/**/0*.*"):
        pages = file.stat().st_size // 4096
        if file.suffix in (".leaves", ".filters") and pages > 2:
            with file.open("r+b") as opened:
                opened.seek(4096 * (1 if file.suffix == ".filters" else pages // 2))
                opened.write(bytes(4096))
    time.sleep(3)
    missed, miscounted = look(tablet)
    print(
        f"complete answers miss {missed} of {COUNT // 2} records by their own vectors, and "
        f"miscount {miscounted}"
    )
    return missed + miscounted > 0


staged(main)
