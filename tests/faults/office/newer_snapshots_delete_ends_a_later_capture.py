"""The back office deletes an id, a tablet applies that, and a snapshot is taken. The store is lost,
and an older backup is restored with `--accept-loss`. The tablet captures that key anew, and syncs.

Then the snapshot turns up, and is restored with `--lost-store`. It has never served. In 0.4.0 its
delete counted as later than all that is carried over, so it ended the confirmed capture.

Right: a write beats every write that its writer knew of, and "an atomic snapshot will do" for a
backup. With CONTROL=1 the newer copy is made by `backup`.
"""

import os
import shutil

from boots import add, close, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, older, newer = (rig.dir / name for name in ("live", "older", "newer"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "x", "first"), tablet.sync(60)
    rig.cli("backup", "--store", live, older)
    node.change("r", delete=["t/x"]), tablet.sync(60)
    if os.environ.get("CONTROL"):
        rig.cli("backup", "--store", live, newer)
    else:
        close(node), shutil.copytree(live, newer), node.start()

    def restore(store, *flags):
        close(node)
        rig.cli("restore", "--store", store, *flags)
        node.args[node.args.index("--store") + 1] = str(store)
        node.start()

    restore(older, "--accept-loss")
    add(tablet, "x", "captured anew"), tablet.sync(60)
    right = {"t/x": "captured anew"}
    assert found(node, "/v1/regions/r/search") == right

    restore(newer, "--lost-store", older), tablet.sync(60)
    in_cloud, overruled = found(node, "/v1/regions/r/search"), tablet.status()["overruled_writes"]
    print(f"the cloud has {in_cloud}, and the tablet {found(tablet)}, with {overruled} overruled")
    return not in_cloud == found(tablet) == right


staged(main)
