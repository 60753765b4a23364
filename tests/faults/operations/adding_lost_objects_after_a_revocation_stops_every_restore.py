"""Adding the lost objects back after a revocation stops the nodes and both kinds of restore.

A key and a tablet are revoked in a closed cloud, and the operator then copies in the missing
objects, as 0.4.0's manual says. The revocations have taken lost slots' names, so the chain of the
control log is broken.

Right: `restore` names the way out. That opens the cloud, with every write and both revocations.
"""

import shutil
from pathlib import Path

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def add_missing(source, target):
    if not Path(target).exists():
        shutil.copy(source, target)


def main(rig, _):
    live, snapshot, later = (rig.dir / name for name in ("live", "snapshot", "later"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    key = rig.cli("keys", "create", "--name", "leaver")
    tablet, stolen = rig.tablet("t", node.url), rig.tablet("stolen", node.url)
    stolen.sync()
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    for number in range(5):
        rig.cli("enroll", f"later-{number}", "--region", "r")
    node.upsert("r", ["later"], vectors(1, seed=1))
    tablet.sync()
    node.kill()
    live.rename(later), snapshot.rename(live)
    node.start()
    status_of(lambda: tablet.sync(3))
    assert (live / "gone-back").exists(), "the cloud is open"
    rig.cli("keys", "revoke", "leaver")
    rig.cli("revoke", "stolen", "--wipe")
    node.kill()
    shutil.copytree(later, live, dirs_exist_ok=True, copy_function=add_missing)
    is_way_named = True
    for flags in (["--lost-store", later], ["--accept-loss"]):
        code, said = attempt(rig, "restore", "--store", live, *flags)
        print(flags[0], code, last_line(said))
        is_way_named &= code != 0 and "revocations/" in said

    # The node keeps its cache, and so what it has seen of the broken logs.
    broken = live.rename(rig.dir / "broken")
    rig.cli("backup", "--store", later, live)
    shutil.copytree(broken / "revocations", live / "revocations")
    rig.cli("restore", "--store", live, "--lost-store", later)
    node.start()
    assert status_of(lambda: node.call("GET", "/v1/keys", key=key)) == 401
    node.upsert("r", ["b"], vectors(1, seed=2))
    tablet.sync()
    assert set(tablet.ids(vectors(1)[0])) == {"a", "later", "b"}
    status_of(lambda: stolen.sync(10))
    assert not stolen.ids(vectors(1)[0])
    rig.cli("verify", "--store", live)
    return not is_way_named


staged(main)
