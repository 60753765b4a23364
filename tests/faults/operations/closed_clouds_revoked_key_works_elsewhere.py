"""A key that a closed cloud has revoked works on a copy of that store, and on an older node.

The revocation waits under revocations/, which a node heeds only beside `gone-back`, and `backup`
doesn't copy that. An older node that was down during the revocation may never heed it, and let the
key write once the lost objects are back.

Right: the key gets 401 on every node that starts. One of 0.4.0 may refuse to, but only until a
later one has opened the cloud. CONTROL=1 revokes the key before the snapshot. It needs
CELLSYNC_0_4_0_BIN.
"""

import os
import shutil

from bucket import node_on, staged, vectors
from rig import status_of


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
    new, old = node.args[0], os.environ["CELLSYNC_0_4_0_BIN"]

    def delete(server):
        body = {"delete": ["a"]}
        return status_of(lambda: server.call("POST", "/v1/regions/r/changes", body, key=key))

    def try_on_old_node(name, call):
        node.args[0] = old
        node.log.unlink()
        try:
            node.start()
        except RuntimeError:
            assert "update is unfinished" in node.log.read_text()
            print(f"for {name}, the node refuses to start")
            return
        answers[name] = call(node)
        node.kill()

    try_on_old_node("a read on 0.4.0", read)
    try_on_old_node("a delete on 0.4.0", delete)
    rig.cli("restore", "--store", live, "--lost-store", later)
    for name, node.args[0] in (("this release", new), ("0.4.0", old)):
        node.start()
        node.upsert("r", ["c"], vectors(1))
        answers[f"a delete in the open cloud, on {name}"] = delete(node)
        node.kill()
    print(f"the revoked key gets {answers}")
    return set(answers.values()) != {401}


staged(main)
