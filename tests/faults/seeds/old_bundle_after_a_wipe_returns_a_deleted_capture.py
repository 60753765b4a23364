"""A tablet finds a capture that it has deleted itself, with `complete: true`, after a wipe and an
old bundle.

The tablet shares a capture, and the depot makes a bundle. The region gets more records and is
retrained. The tablet deletes the capture, and a short sync gets that confirmed, but downloads no
version. It is wiped, gets a new token, and is opened with the bundle. It hides the bundle's records
under its own name, since the wipe has erased its deletes. But it stops hiding them after its first
step, although that ends before the delete. The tablet syncs within `max_bytes`, and searches
between its syncs.

Right (promise 3): no search returns the capture after the delete.
"""

import os

import numpy as np
from bucket import staged
from rig import status_of, unit

CONTROL = bool(os.environ.get("CONTROL"))
rng = np.random.default_rng(3)
photo = unit(rng.normal(size=64))


def upsert(node, prefix, count):
    node.upsert("r", [f"{prefix}{i}" for i in range(count)], unit(rng.normal(size=(count, 64))))


def sync(tablet, max_bytes):
    """Says whether the tablet is in step."""
    return (
        status_of(
            lambda: tablet.call("POST", "/v1/sync", {"timeout_s": 20, "max_bytes": max_bytes})
        )
        == 200
    )


def main(rig, _):
    node, tablet = rig.pair(unit(rng.normal(size=(300, 64))))
    node.call("PUT", "/v1/regions/r", {"captures": "share"})
    tablet.call("POST", "/v1/add", {"records": [{"key": "photo", "vector": photo}]})
    tablet.sync()
    rig.cli("bundle", "--region", "r", rig.dir / "r.bundle")
    upsert(node, "before", 500)
    rig.cli("retrain")
    upsert(node, "after", 500)
    tablet.call("POST", "/v1/delete", {"ids": ["t/photo"]})
    for _ in range(20):
        if tablet.status()["pending"]:
            sync(tablet, 3000)
    assert not tablet.status()["pending"]
    assert "t/photo" not in tablet.ids(photo)
    assert status_of(lambda: node.call("GET", "/v1/regions/r/records/t%2Fphoto")) == 404

    rig.cli("revoke", "t", *([] if CONTROL else ["--wipe"]))
    status_of(lambda: tablet.sync(10))
    assert tablet.status()["wiped"] != CONTROL
    tablet.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "t", "--region", "r", "--replace")
    tablet.args += ["--seed", str(rig.dir / "r.bundle")]
    tablet.restart()
    is_in_step = False
    for syncs in range(100):
        found = tablet.search(photo, 1)
        if [hit["id"] for hit in found["hits"]] == ["t/photo"]:
            print(
                f"after {syncs} bounded syncs the deleted capture is a hit: versions "
                f"{found['versions']}, complete {found['complete']}"
            )
            return True
        if is_in_step:
            print(f"in step after {syncs} bounded syncs, and no search had the deleted capture")
            return False
        is_in_step = sync(tablet, 10_240)
    raise RuntimeError("the tablet never got in step")


staged(main)
