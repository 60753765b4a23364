"""A restore lets a rollback in the backup undo a delete that was confirmed after it.

The back office rolls a mistake back, and the nightly backup is made. The store goes back to an
earlier snapshot, which confirms a delete before it is restored with the lost store. The record is
rightly gone. Then the nightly backup is restored, with that store as the lost one. The restore
takes the backup's rollback for a snapshot's, exits 0, and the deleted record is back.

Right: a restore carries over every delete. CONTROL=1 leaves the rollback out.
"""

import os
import shutil

from bucket import node_on, staged, vectors
from rig import status_of


def has_record(rig, store):
    node = node_on(rig, store)
    status = status_of(lambda: node.call("GET", "/v1/regions/r/records/x"))
    node.kill()
    assert status in (200, 404)
    return status == 200


def main(rig, _):
    live, snapshot, nightly, copy = (rig.dir / it for it in ("live", "snap", "nightly", "copy"))
    node = node_on(rig, live)
    node.upsert("r", ["a", "x"], vectors(2))
    good = node.call("GET", "/v1/regions/r")["version"]
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    node.upsert("r", ["mistake"], vectors(1))
    if not os.environ.get("CONTROL"):
        rig.cli("rollback", "--region", "r", good)
    rig.cli("backup", "--store", live, nightly)
    node.kill()

    node = node_on(rig, snapshot)
    node.delete("r", ["x"])
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    assert not has_record(rig, snapshot)

    rig.cli("backup", "--store", nightly, copy)
    print(rig.cli("restore", "--store", copy, "--lost-store", snapshot))
    is_back = has_record(rig, copy)
    print(f"the deleted record is back: {is_back}")
    return is_back


staged(main)
