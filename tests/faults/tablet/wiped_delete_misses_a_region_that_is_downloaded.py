"""The back office copies a capture from region r to s. The tablet deletes the capture, is wiped,
and gets a new token for r and s. Once it has both, s becomes its first region. The tablet now hides
the copy, but sends no delete until it restarts or s changes. Its syncs succeed with nothing
pending, while the cloud and the other tablets keep the record.

Right: a delete reaches each region that becomes its tablet's first within a week, and a sync ends
in step. CONTROL=1 leaves out the wipe.
"""

import os

from bucket import staged, vectors
from rig import status_of


def main(rig, _):
    node, tablet = rig.pair(vectors(20))
    photo = vectors(1, seed=1)
    tablet.add(photo, key="k")
    tablet.sync()
    node.upsert("s", ["t/k"], photo)
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    tablet.sync()
    rig.cli("revoke", "t", *([] if os.environ.get("CONTROL") else ["--wipe"]))
    status_of(lambda: tablet.sync(20))
    token = rig.cli("enroll", "t", "--region", "r", "--region", "s", "--replace")
    tablet.env["CELLSYNC_TOKEN"] = token
    tablet.restart()
    tablet.sync()
    tablet.settle()

    node.call("PUT", "/v1/devices/t", {"regions": ["s", "r"]})
    pending = [tablet.sync()["pending"] for _ in range(3)]
    is_found = "t/k" in tablet.ids(photo[0])
    in_cloud = status_of(lambda: node.call("GET", "/v1/regions/s/records/t%2Fk")) == 200
    print(f"the copy is on the tablet: {is_found}, and in the cloud: {in_cloud}; {pending=}")
    return is_found or in_cloud


staged(main)
