"""A tablet with a `first` filter never ends its first download, if its app restarts between short
visits.

Once it has its first records, every cell has some, so the rest begins with a list of each cell's
members, at 8 bytes a record. When a first record changes, the tablet notes the later version as its
step. After a restart it therefore compares with that version, and fetches the list of each changed
cell again. Here a visit carries 6 bytes for each record of the region, which is 12 MB of a full
one. Between two visits, the office changes about as many records as the region has cells, as the
brief's region does in a day.

Right: "after a cut or a restart [downloads] resume at the same byte". So the download ends within
half as many visits again as its bytes need, as it does with no filter (CONTROL=1).
"""

import json
import os

import numpy as np
from bucket import staged, vectors
from rig import status_of

RECORDS, DIM, CHANGES = 40_000, 384, 20
VISIT_BYTES = 6 * RECORDS
VISITS = 130


def main(rig, _):
    node, points = rig.node(), vectors(RECORDS + VISITS * CHANGES, DIM)
    np.save(rig.dir / "base.npy", points[:RECORDS])
    (payloads := rig.dir / "payloads.jsonl").write_text(
        "".join(json.dumps({"depot": at % 20}) + "\n" for at in range(RECORDS))
    )
    rig.cli("import", "--region", "r", rig.dir / "base.npy", "--payloads", payloads)
    first = [] if os.environ.get("CONTROL") else ["--first", '{"depot": 3}']
    token = rig.cli("enroll", "t", "--region", "r", *first)
    tablet, fetched = rig.tablet_on("t", node.url, token, ["--manual-sync"]), 0
    for visit in range(VISITS):
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": VISIT_BYTES}))
        status = tablet.status()
        fetched += status["received_bytes"]
        if status["complete"]:
            break
        tablet.restart()
        old = range(visit * CHANGES, (visit + 1) * CHANGES)
        new = [
            {"id": f"new{at}", "vector": points[RECORDS + at], "payload": {"depot": at % 20}}
            for at in old
        ]
        node.change("r", upsert=new, delete=[str(at) for at in old])
    print(
        f"after {visit + 1} visits and {fetched / 1e6:.1f} MB it has {status['count']} of "
        f"{RECORDS} records"
    )
    return not status["complete"]


staged(main)
