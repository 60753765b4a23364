"""A tablet that was offline through two lossy restores undoes a patch that the second backup has.

It hears only of the second loss, so the cloud looks for admin writes only since that one.

Right: a resend undoes no patch that came after it and that no restore has lost. With CONTROL=1
there is no second restore.
"""

import os

import boots
from bucket import node_on, staged, vectors


def main(rig, _):
    stores = [rig.dir / f"live-{number}" for number in range(3)]
    node = node_on(rig, stores[0])
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)

    def restore(lost, backup):
        node.kill()
        rig.cli("restore", "--store", backup, "--accept-loss")
        node.args[node.args.index(str(lost))] = str(backup)
        node.start()

    boots.add(tablet, "k", "old"), tablet.sync(60)
    rig.cli("backup", "--store", *stores[:2])
    boots.delete(tablet, "k"), boots.add(tablet, "k", "corrected"), tablet.sync(60)
    restore(*stores[:2])
    node.change("r", patch=[{"id": "t/k", "payload": "reviewed"}])
    if not os.environ.get("CONTROL"):
        rig.cli("backup", "--store", *stores[1:])
        restore(*stores[1:])
    tablet.sync(60), tablet.sync(60)
    found = [boots.found(tablet), boots.found(node, "/v1/regions/r/search")]
    print(f"the tablet and the cloud find {found}")
    return found != [{"t/k": "reviewed"}] * 2


staged(main)
