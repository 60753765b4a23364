"""A search for a rare code whose pieces are common, such as a date, reads every payload that has
the pieces.

60,000 records have a time in 2025, in the zone +01:00. Three of them are of New Year's Day.

Right: a settled tablet finds those three by "2025-01-01" within 15 ms, as 0.3.0 does in 1 ms.
CONTROL=1 puts the three in 2024, so that one piece is rare.
"""

import os
import sys
import time

import numpy as np
from rig import Rig, unit

CONTROL = bool(os.environ.get("CONTROL"))
DAY, RECORDS = "2024-01-01" if CONTROL else "2025-01-01", 60_000


def payload(at):
    day = DAY if at < 3 else f"2025-{1 + at % 12:02}-{2 + at % 25:02}"
    return {
        "at": f"{day}T{at % 23:02}:30:00+01:00",
        "note": "the pole was inspected and no fault was found",
    }


def main(rig):
    node, vectors = rig.node(), unit(np.random.default_rng(1).normal(size=(RECORDS, 8)))
    records = [
        {"id": str(at), "vector": vector, "payload": payload(at)}
        for at, vector in enumerate(vectors)
    ]
    for at in range(0, RECORDS, 1000):
        node.change("r", upsert=records[at : at + 1000])
    tablet, times = rig.tablet("t", node.url), []
    tablet.sync()
    tablet.settle()
    for _ in range(20):
        start = time.monotonic()
        hits = tablet.call("POST", "/v1/search", {"text": DAY})["hits"]
        times.append(1000 * (time.monotonic() - start))
    assert {hit["id"] for hit in hits[:3]} == {"0", "1", "2"}
    print(f"the fastest of 20 searches for {DAY} took {min(times):.1f} ms")
    return min(times) > 15


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
