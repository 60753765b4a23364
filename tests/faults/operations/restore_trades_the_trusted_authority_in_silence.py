"""Two restores that used to leave a cloud which tablets trust, and no longer do.

First the store loses all of tls/, so a node makes another authority, and no tablet connects. The
operator restores the backup, which has the real one. The restore overwrites that with the lost
store's, and says nothing. Second, the operator has removed tls/exposed "to go on trusting" the
authority. No update removes the backup's mark, so no node starts after a restore.

Right: a restore keeps the backup's authority or says that it has taken another, and a mark that was
removed stays so. CONTROL=1 leaves tls/ alone.
"""

import os
import shutil

from bucket import attempt, node_on, staged, tls_node, vectors


def authority(rig, store):
    node = tls_node(rig, store)
    node.kill()
    return node.ca.read_text() if node.url else None


def case(rig, name):
    live, backup, copy = (rig.dir / f"{name}-{part}" for part in ("live", "backup", "copy"))
    trigger = "" if os.environ.get("CONTROL") else name
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    node.kill()
    trusted = authority(rig, live)
    if trigger == "unmarked":
        (live / "tls/authority").chmod(0o644)
        for folder in (live, live / "tls"):
            folder.chmod(0o755)
        assert authority(rig, live) is None
    rig.cli("backup", "--store", live, backup)
    if trigger == "unmarked":
        (live / "tls/exposed").unlink()
        rig.cli("backup", "--store", live, backup)
    if trigger == "lost":
        shutil.rmtree(live / "tls")
    assert authority(rig, live)
    rig.cli("backup", "--store", backup, copy)
    code, said = attempt(rig, "restore", "--store", copy, "--lost-store", live)
    assert code == 0, said
    served, is_said = authority(rig, copy), "authority" in said or "certificate" in said
    outcome = {None: "refuses to start", trusted: "is trusted"}.get(served, "has another authority")
    print(f"{name}: the restored node {outcome}; the restore has said so: {is_said}")
    return served != trusted and not is_said


staged(lambda rig, _: any([case(rig, "lost"), case(rig, "unmarked")]))
