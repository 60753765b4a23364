"""A restore that reports no loss brings a deleted record back, also on its tablet.

After `restore --accept-loss` the back office upserts the id of a 0.2.0 tablet, and a snapshot is
taken. The tablet resends its lost correction, behind which the cloud repeats the upsert. The back
office deletes the record, and the tablet applies that. A node takes one unrelated write on the
snapshot, which is then restored with the lost store. The salvaged repeat ends up after the delete.

Right: promise 3 holds across `restore --lost-store`.
"""

import shutil

from boots import PHOTO, add, delete, found
from bucket import node_on, staged, vectors
from frozen import old_tablet, thaw


def past(rig):
    first, second, snapshot = (rig.dir / f"live-{number}" for number in (1, 2, 3))

    def serve(store):
        node.args[node.args.index("--store") + 1] = str(store)
        node.args[node.args.index("--cache") + 1] = f"{store}-cache"
        node.start()

    node = node_on(rig, first)
    node.upsert("r", ["a"], vectors(1))
    tablet = old_tablet(rig, node, "0.2.0")
    add(tablet, "k", "original")
    tablet.sync(30)
    rig.cli("backup", "--store", first, second)
    delete(tablet, "k")
    add(tablet, "k", "corrected")
    tablet.sync(30)
    node.kill()
    rig.cli("restore", "--store", second, "--accept-loss")
    serve(second)
    node.change("r", upsert=[{"id": "t/k", "vector": PHOTO, "payload": "upserted"}])
    node.kill()
    shutil.copytree(second, snapshot)
    node.start()
    tablet.sync(30)
    node.delete("r", ["t/k"])
    tablet.sync(30)
    assert not found(tablet)


def main(rig, _):
    thawed, second, snapshot = thaw(rig, past), rig.dir / "live-2", rig.dir / "live-3"
    node = node_on(rig, snapshot)
    node.upsert("r", ["a"], vectors(1, seed=5))
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", second)
    node.start()
    tablet = thawed.tablet(node)
    tablet.sync(30)
    answers = [found(node, "/v1/regions/r/search"), found(tablet)]
    print(f"after the restore, the cloud and the tablet have {answers}")
    return any(answers)


staged(main)
