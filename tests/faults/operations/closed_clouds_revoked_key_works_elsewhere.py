"""A key that a closed cloud has revoked works on a copy of that store, and on a node of 0.3.0.

The revocation waits under revocations/, which a node heeds only beside `gone-back`, and `backup`
doesn't copy that. A node of 0.3.0 that was down during the revocation never heeds it, and lets the
key write once the lost objects are back.

Right: the key gets 401 everywhere. CONTROL=1 revokes it before the snapshot. It needs
CELLSYNC_0_3_0_BIN.
"""

import os
import shutil
from pathlib import Path

from bucket import node_on, staged, vectors
from rig import status_of


def add_missing(source, target):
    if not Path(target).exists():
        shutil.copy(source, target)


def main(rig, _):
    live, snapshot, later, copy = (rig.dir / it for it in ("live", "snapshot", "later", "copy"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    key = rig.cli("keys", "create", "--name", "leaver")
    tablet = rig.tablet("t", node.url)
    tablet.sync(30)
    if os.environ.get("CONTROL"):
        rig.cli("keys", "revoke", "leaver")
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    node.upsert("r", ["b"], vectors(1))
    tablet.sync(30)
    node.kill()
    live.rename(later)
    snapshot.rename(live)
    node.start()
    assert status_of(lambda: tablet.sync(3)) != 200
    assert status_of(lambda: node.upsert("r", ["c"], vectors(1))) == 503, "the cloud is not closed"
    if not os.environ.get("CONTROL"):
        rig.cli("keys", "revoke", "leaver")

    def read(server):
        return status_of(lambda: server.call("GET", "/v1/regions/r/records/a", key=key))

    assert read(node) == 401
    rig.cli("backup", "--store", live, copy)
    node.kill()
    answers = {"a read on the copy": read(node_on(rig, copy))}
    node.args[0] = os.environ["CELLSYNC_0_3_0_BIN"]
    node.start()
    answers["a read on 0.3.0"] = read(node)
    node.kill()
    shutil.copytree(later, live, dirs_exist_ok=True, copy_function=add_missing)
    node.start()
    answers["a delete on 0.3.0"] = status_of(
        lambda: node.call("POST", "/v1/regions/r/changes", {"delete": ["a"]}, key=key)
    )
    print(f"the revoked key gets {answers}")
    return set(answers.values()) != {401}


staged(main)
