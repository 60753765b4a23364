"""A tablet that gives up its version for an import loses its own shared captures from its search
meanwhile.

It has shared 300 captures with an empty region, and they are records by now. The import has weak
directions, so the captures get finer codes. The first commit of the new download removes their old
records, and each comes back only with its cell, which for a full region is up to ten hours later.
Answers say `complete: false` meanwhile.

Right: once an add has returned, "every search on that tablet covers it". With CONTROL=1 the data
has no weak directions, so the captures keep their codes.
"""

import os

import numpy as np
from bucket import staged, vectors
from rig import status_of, unit

CAPTURES, RECORDS, DIM = 300, 320_000, 64


def main(rig, _):
    node, points = rig.node(), vectors(CAPTURES + RECORDS, DIM)
    if not os.environ.get("CONTROL"):
        points[:, 1:20:2] = points[:, 0:20:2] + points[:, 1:20:2] / 60
    node.call("PUT", "/v1/collection", {"dim": DIM})
    node.call("PUT", "/v1/regions/r", {"captures": "share"})
    tablet = rig.tablet("t", node.url)
    tablet.add(unit(points[:CAPTURES]))
    tablet.sync(), tablet.sync()
    np.save(rig.dir / "base.npy", unit(points[CAPTURES:]))
    rig.cli("import", "--region", "r", rig.dir / "base.npy")
    counts = []
    for _ in range(20):
        has_ended = (
            status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 7_000_000})) == 200
        )
        counts.append(tablet.call("POST", "/v1/count", {"own_captures": True})["count"])
        if has_ended:
            break
    print(f"after each visit it has {counts} of its {CAPTURES} captures")
    return min(counts) < CAPTURES


staged(main)
