"""The back office deletes a record. A snapshot from before that serves, takes an upsert of the id,
and is restored with `--lost-store`. In 0.4.0 that left the delete out, as the upsert follows it.

A second `restore --lost-store`, of a backup from before the delete, loses the upsert as it should.
It then found no delete to carry over, so the deleted record was back, also on a tablet that has
applied the delete. No restore has accepted any loss.

Right: promise 3 holds across restores with `--lost-store`. CONTROL=1 leaves the upsert out.
"""

import os
import shutil

from boots import PHOTO, close, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, snapshot, backup = (rig.dir / name for name in ("live", "snapshot", "backup"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    node.change("r", upsert=[{"id": "x", "vector": PHOTO, "payload": "deleted"}])
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, backup)
    close(node), shutil.copytree(live, snapshot), node.start()
    node.change("r", delete=["x"])
    tablet.sync(60)
    assert found(tablet) == {}

    def start_on(store):
        shutil.rmtree(node.log.with_suffix(""))
        node.args[node.args.index("--store") + 1] = str(store)
        node.start()

    close(node), start_on(snapshot)
    if not os.environ.get("CONTROL"):
        node.change("r", upsert=[{"id": "x", "vector": PHOTO, "payload": "the snapshot's"}])
    close(node)
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    rig.cli("restore", "--store", backup, "--lost-store", snapshot)
    start_on(backup), tablet.sync(60)
    print(f"the tablet finds {found(tablet)}")
    return found(tablet).get("x") == "deleted"


staged(main)
