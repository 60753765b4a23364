"""A tablet that has missed new payloads and then a large import downloads every vector of its
region again.

The office patches a short payload into every record, and later imports 80,000 new ones. The import
has no pack, so it counts as the whole region, and the cloud has the tablet skip the patches' packs
and compare. A comparison fetches a record whole if its payload differs. A tablet that syncs in
between pays a third as much.

Right: "A new payload costs tablets no vector." So the tablet that missed both downloads at most
half as much again as the one that synced in between. With CONTROL=1 both sync in between.
"""

import os

import numpy as np
from bucket import staged, vectors

RECORDS, IMPORTED, DIM = 200_000, 80_000, 384


def main(rig, _):
    node = rig.node()
    rig.load("r", vectors(RECORDS, DIM))
    online, away = rig.tablet("online", node.url), rig.tablet("away", node.url)
    before = [tablet.sync()["received_bytes"] for tablet in (online, away)]
    for start in range(0, RECORDS, 10_000):
        ids = map(str, range(start, start + 10_000))
        node.change("r", patch=[{"id": id_, "payload": {"checked": "2027-01-10"}} for id_ in ids])
    online.sync()
    if os.environ.get("CONTROL"):
        away.sync()
    np.save(rig.dir / "more.npy", vectors(IMPORTED, DIM, seed=1))
    rig.cli("import", "--region", "r", rig.dir / "more.npy", "--first-id", RECORDS)
    near, far = (
        it.sync()["received_bytes"] - start
        for it, start in zip((online, away), before, strict=True)
    )
    print(
        f"the tablet that was online fetched {near / 1e6:.0f} MB, and the other {far / 1e6:.0f} MB"
    )
    return far > 1.5 * near


staged(main)
