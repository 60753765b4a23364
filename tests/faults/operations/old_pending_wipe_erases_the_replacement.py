"""A restore orders a wipe a second time, and so erases the tablet that replaced the lost one.

The wipe was ordered in a closed cloud, and that night's backup has it under revocations/. The cloud
is restored, logs the wipe, and a replacement is enrolled. A later restore of a snapshot that has
served merges the control log, and keeps the wipe but not its slot. A restore of the backup with
that lost store then takes the wipe for one that is yet to be logged, and exits 0.

Right: a restore carries over all changes to tokens, so the replacement syncs and keeps its records.
CONTROL=1 takes the backup just before the wipe.
"""

import os
import shutil

from boots import close
from bucket import node_on, staged, vectors
from rig import Refused, status_of


def main(rig, _):
    first, second, third, backup = (rig.dir / it for it in ("live", "live-2", "live-3", "nightly"))
    node, values = node_on(rig, first), vectors(3)

    def serve(store):
        node.args[3] = str(store)
        node.start()

    node.upsert("r", ["a"], values[:1])
    rig.cli("enroll", "t", "--region", "r")
    witness = rig.tablet("witness", node.url)
    close(node)
    for snapshot in (second, third):
        shutil.copytree(first, snapshot)
    node.start()
    node.upsert("r", ["b"], values[1:2])
    witness.sync()
    close(node)

    serve(second)
    status_of(lambda: witness.sync(5))
    assert status_of(lambda: node.delete("r", ["none"])) == 503, "the cloud is open"
    steps = [("revoke", "t", "--wipe"), ("backup", "--store", second, backup)]
    for step in reversed(steps) if os.environ.get("CONTROL") else steps:
        rig.cli(*step)
    close(node)
    rig.cli("restore", "--store", second, "--lost-store", first)
    node.start()
    replacement = rig.tablet("t", node.url)
    replacement.sync()
    close(node)

    shutil.rmtree(node.log.with_suffix(""))
    serve(third)
    rig.cli("keys", "create", "--name", "other")
    close(node)
    rig.cli("restore", "--store", third, "--lost-store", second)
    node.start()
    replacement.sync()
    close(node)

    rig.cli("restore", "--store", backup, "--lost-store", third)
    serve(backup)
    try:
        replacement.sync(20)
    except Refused as refusal:
        print(f"the replacement's sync fails: {refusal}")
    print(f"it finds {(ids := replacement.ids(values[0]))}")
    return "a" not in ids


staged(main)
