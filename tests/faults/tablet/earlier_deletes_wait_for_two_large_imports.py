"""A delete that is a few bytes away waits for the large imports that followed it.

The office deletes one record, and then imports two files of over 32 MB each. A version with no pack
counts as the whole region, so two of them make a comparison look cheaper than the packs, and the
tablet skips the pack with the delete. With CASE=replace there is one import, after which a tenth of
the old records is deleted.

Right: "Earlier deletes don't wait for a large download", unless the packs before it pass 4 MB. So a
sync of 3 MB brings the delete. With CONTROL=1 there is only one import.
"""

import os

import numpy as np
from bucket import staged, vectors
from rig import status_of

RECORDS, IMPORTED, DIM = 200_000, 80_000, 384


def main(rig, _):
    node = rig.node()
    rig.load("r", vectors(RECORDS, DIM))
    tablet = rig.tablet("t", node.url)
    before = tablet.sync()["received_bytes"]
    node.delete("r", ["7"])

    def load(number):
        np.save(rig.dir / "more.npy", vectors(IMPORTED, DIM, seed=number))
        rig.cli("import", "--region", "r", rig.dir / "more.npy", "--first-id", number * 1_000_000)

    load(1)
    if os.environ.get("CONTROL"):
        pass
    elif os.environ.get("CASE") == "replace":
        node.delete("r", [str(it) for it in range(100, 100 + RECORDS // 10)])
    else:
        load(2)
    status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 3_000_000}))
    is_returned = status_of(lambda: tablet.call("GET", "/v1/records/7")) == 200
    fetched = tablet.status()["received_bytes"] - before
    print(f"after {fetched / 1e6:.1f} MB the tablet returns the deleted record: {is_returned}")
    return is_returned


staged(main)
