"""A store goes back, and a key is revoked while the cloud is closed. The operator then copies the
missing objects in. The revocation has taken lost slots' names, so no node starts and `restore`
refuses. The only way out is to restore a copy of the old store by hand.

Right: a node serves every write and refuses the key, at the latest after `restore --lost-store`.
CONTROL=1 revokes the key before the store goes back.
"""

import shutil
from pathlib import Path

from boots import found
from bucket import attempt, last_line, node_on, staged, vectors
from rig import Refused, status_of
from steps import CONTROL


def add_missing(source, target):
    if not Path(target).exists():
        shutil.copy(source, target)


def main(rig, _):
    live, snapshot, later = (rig.dir / name for name in ("live", "snapshot", "later"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    key, tablet = rig.cli("keys", "create", "--name", "leaver"), rig.tablet("t", node.url)
    node.kill(), shutil.copytree(live, snapshot), node.start()
    for number in range(5):
        rig.cli("enroll", f"later-{number}", "--region", "r")
    node.upsert("r", ["later"], vectors(1, seed=1)), tablet.sync()
    if CONTROL:
        rig.cli("keys", "revoke", "leaver")
    node.kill(), live.rename(later), snapshot.rename(live), node.start()
    status_of(lambda: tablet.sync(3))
    assert (live / "gone-back").exists(), "the cloud is open"
    if not CONTROL:
        rig.cli("keys", "revoke", "leaver")
    node.kill()
    shutil.copytree(later, live, dirs_exist_ok=True, copy_function=add_missing)

    print(last_line(attempt(rig, "restore", "--store", live, "--lost-store", later)[1]))
    try:
        node.start()
        ids = found(node, "/v1/regions/r/search")
    except (RuntimeError, Refused) as failure:
        print(f"the node: {failure}")
        return True
    return "later" not in ids or status_of(lambda: node.call("GET", "/v1/keys", key=key)) != 401


staged(main)
