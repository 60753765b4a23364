"""The restore of a snapshot turns a lost `reassign --drop-first` into a plain move.

After a snapshot, an offline tablet is moved from a to b with `--drop-first`. The snapshot is put
back, and the operator revokes an unrelated key there, which a closed cloud allows too. `restore
--lost-store` then merges the control logs, and takes the assignment without its `drop_first`. The
token reads a again, even records that are written after the restore, and the tablet goes on
searching a.

Right: after a short sync, which can't finish b, the tablet finds nothing of a.
"""

import os
import shutil

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, snapshot = rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, live)
    node.upsert("a", ["old"], vectors(1))
    rig.load("b", vectors(20_000, seed=1))
    rig.cli("keys", "create", "--name", "leaver")
    token = rig.cli("enroll", "t", "--region", "a")
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    tablet.sync(30)
    tablet.kill()
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    rig.cli("reassign", "t", "--region", "b", "--drop-first")
    node.kill()

    node = node_on(rig, snapshot)
    if not os.environ.get("CONTROL"):
        rig.cli("keys", "revoke", "leaver")
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    node.start()
    node.upsert("a", ["written-after-the-restore"], vectors(1))

    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    for _ in range(3):
        status_of(lambda: tablet.call("POST", "/v1/sync", {"timeout_s": 10, "max_bytes": 30_000}))
    assert "b" not in tablet.status()["versions"]
    found = [hit["id"] for hit in tablet.search(vectors(1)[0])["hits"] if hit["region"] == "a"]
    print(f"of region a, the tablet finds {found}")
    return bool(found)


staged(main)
