"""A node whose calendar is an hour fast logs a delete, a tablet applies that, and a snapshot is
taken. The calendar is set right, the store is lost, and an older backup is restored with
`--accept-loss`. The tablet captures that key anew. Then the snapshot turns up, and is restored with
`--lost-store`.

Only the delete's date says whether the snapshot took it before the lossy restore or after. It seems
to be the later, so it ends the confirmed capture.

Right: the restore stops and names a copy of the snapshot as the way on, after which a write beats
every write that its writer knew of. With CONTROL=1 the calendar is right, and nothing stops. Needs
faketime and unshare.
"""

import os
import shutil

from boots import add, boot, close, found
from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    live, older, newer = (rig.dir / name for name in ("live", "older", "newer"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "x", "first"), tablet.sync(60)
    rig.cli("backup", "--store", live, older)
    close(node), boot(rig, node, None if os.environ.get("CONTROL") else "+3600")
    node.change("r", delete=["t/x"]), tablet.sync(60)
    close(node), shutil.copytree(live, newer)

    def start_on(store):
        node.args[node.args.index("--store") + 1] = str(store)
        boot(rig, node)

    rig.cli("restore", "--store", older, "--accept-loss"), start_on(older)
    add(tablet, "x", "captured anew"), tablet.sync(60)
    right = {"t/x": "captured anew"}
    assert found(node, "/v1/regions/r/search") == right

    close(node)
    code, said = attempt(rig, "restore", "--store", newer, "--lost-store", older)
    if code:
        print(said)
        if os.environ.get("CONTROL") or "cellsync backup --store SNAPSHOT COPY" not in said:
            return True
        rig.cli("backup", "--store", newer, newer := rig.dir / "copy")
        rig.cli("restore", "--store", newer, "--lost-store", older)
    start_on(newer), tablet.sync(60)
    in_cloud = found(node, "/v1/regions/r/search")
    print(f"the cloud has {in_cloud}, and the tablet {found(tablet)}")
    return not in_cloud == found(tablet) == right


staged(main)
