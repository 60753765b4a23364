"""After the restore of a snapshot that took a write, the audit lacks who revoked, wiped and
deleted.

All of those writes are carried over, and still hold.

Right: the audit lists each of them once, under the name of its key.
"""

import json
import os
import shutil

from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    live, snapshot = rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    key = rig.cli("keys", "create", "--name", "ann")
    rig.cli("keys", "create", "--name", "leaver")
    rig.cli("enroll", "t", "--region", "r")
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    for command in ("keys revoke leaver", "revoke t --wipe", "region r --delete"):
        assert attempt(rig, *command.split(), CELLSYNC_ADMIN_KEY=key)[0] == 0

    def anns():
        entries = map(json.loads, rig.cli("audit", "--json").splitlines())
        return sorted(entry["action"] for entry in entries if entry.get("key") == "ann")

    before = anns()
    node.kill()
    node = node_on(rig, snapshot)
    if not os.environ.get("CONTROL"):
        rig.cli("keys", "create")
        node.upsert("r", ["b"], vectors(1))
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    node.start()
    print(f"before the restore: {before}; after it: {anns()}")
    return anns() != before


staged(main)
