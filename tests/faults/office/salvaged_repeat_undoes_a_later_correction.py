"""A restore that reports no loss puts an old patch over a tablet's later correction.

After `restore --accept-loss` the back office patches a record, and a snapshot is taken. The tablet
resends its lost correction, behind which the cloud repeats the patch. It syncs, and corrects the
record once more. A node takes one unrelated write on the snapshot, which is then restored with the
lost store. The salvaged repeat ends up on top of the last correction, in the cloud and the tablet.

Right: a write beats every write that its writer knew of, and `restore --lost-store` keeps tablets'
writes. CONTROL=1 has the tablet resend before the snapshot.
"""

import os
import shutil

from boots import add, delete, found
from bucket import node_on, staged, vectors


def main(rig, _):
    first, second, snapshot = (rig.dir / f"live-{number}" for number in (1, 2, 3))

    def serve(store):
        node.args[node.args.index("--store") + 1] = str(store)
        node.args[node.args.index("--cache") + 1] = f"{store}-cache"
        node.start()

    def correct(note):
        delete(tablet, "k")
        add(tablet, "k", note)
        tablet.sync(30)

    node = node_on(rig, first)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", "original")
    tablet.sync(30)
    rig.cli("backup", "--store", first, second)
    correct("corrected")
    node.kill()
    rig.cli("restore", "--store", second, "--accept-loss")
    serve(second)
    node.change("r", patch=[{"id": "t/k", "payload": "patched"}])
    if os.environ.get("CONTROL"):
        tablet.sync(30)
    node.kill()
    shutil.copytree(second, snapshot)
    node.start()
    tablet.sync(30)
    correct("last")
    assert found(node, "/v1/regions/r/search") == {"t/k": "last"}

    node.kill()
    serve(snapshot)
    node.upsert("r", ["a"], vectors(1, seed=5))
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", second)
    node.start()
    tablet.sync(30)
    answers = [found(node, "/v1/regions/r/search"), found(tablet)]
    print(f"after the restore, the cloud and the tablet have {answers}")
    return answers != [{"t/k": "last"}] * 2


staged(main)
