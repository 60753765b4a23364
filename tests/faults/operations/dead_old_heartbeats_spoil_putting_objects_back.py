"""Lost objects can't be put back after a revocation, though only nodes of this release have run.

A snapshot from before the upgrade has the heartbeat of a node of 0.3.0. For its first seconds a new
node takes that for a live one, and so logs a closed cloud's revocation under a lost slot's name.
With the lost objects back, the control log's chain is broken and no node starts.
A machine too slow to revoke within those seconds exits 0.

Right: a restore opens the cloud, as after any revocation, and the store is sound.
"""

import shutil

from boots import close
from bucket import node_on, staged, vectors
from frozen import age_heartbeats, old, thaw
from rig import status_of


def past(rig):
    store = rig.dir / "live"
    node = node_on(rig, store)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("enroll", "lost", "--region", "r")
    rig.tablet("witness", node.url)
    close(node)
    node.args[0] = old("0.3.0")
    node.start()
    other = node_on(rig, store)
    node.kill()
    other.kill()


def main(rig, _):
    store, snapshot, later = rig.dir / "live", rig.dir / "snapshot", rig.dir / "later"
    thawed = thaw(rig, past)
    age_heartbeats(store)
    shutil.copytree(store, snapshot)
    node = node_on(rig, store)
    witness = thawed.tablet(node, "witness")
    for name in ("t1", "t2"):
        node.call("POST", "/v1/devices", {"devices": [{"name": name, "regions": ["r"]}]})
    witness.sync()
    close(node)
    store.rename(later)
    snapshot.rename(store)

    other = node_on(rig, store)
    witness.args[5] = other.url
    witness.restart()
    status_of(lambda: witness.sync(1))
    assert (store / "gone-back").exists(), "the cloud is open"
    other.call("DELETE", "/v1/devices/lost")
    close(other)
    rig.cli("restore", "--store", store, "--lost-store", later)
    rig.cli("verify", "--store", store)
    try:
        other.start()
    except RuntimeError as failure:
        print(str(failure)[-120:])
        return 1
    return 0


staged(main)
