"""A restore of the nightly backup undoes the revocations that a closed cloud has confirmed.

After a snapshot, a tablet gets a new token and a named key is rotated. The nightly backup has both.
The store goes back to the snapshot, and the cloud closes. The operator revokes the tablet with
--wipe, and the key by its name, which both succeed. Then the backup is restored with that store as
the lost one, as the manual says. The tablet and the key work again.

Right: "what either store has revoked stays revoked", as it does when the snapshot is the store that
is restored. CONTROL=1 leaves the new token and the rotation out.
"""

import os
import shutil

from bucket import attempt, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, snapshot, new = (rig.dir / name for name in ("live", "snapshot", "live-2"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    token, key = rig.cli("enroll", "t", "--region", "r"), rig.cli("keys", "create", "--name", "ann")
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    if not os.environ.get("CONTROL"):
        rig.cli("keys", "revoke", "ann")
        token, key = rig.cli("enroll", "t", "--replace"), rig.cli("keys", "create", "--name", "ann")
    node.upsert("r", ["b"], vectors(1))
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    witness = rig.tablet("u", node.url)
    tablet.sync(30)
    witness.sync(30)
    rig.cli("backup", "--store", live, new)

    node.kill()
    shutil.rmtree(live)
    snapshot.rename(live)
    node.start()
    status_of(lambda: witness.sync(3))
    assert status_of(lambda: node.delete("r", ["a"])) == 503
    rig.cli("revoke", "t", "--wipe")
    rig.cli("keys", "revoke", "ann")
    node.kill()

    status, said = attempt(rig, "restore", "--store", new, "--lost-store", live, "--accept-loss")
    print(said)
    assert status == 0
    node = node_on(rig, new)
    tablet.kill()
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    synced = status_of(lambda: tablet.sync(30))
    is_wiped = tablet.status()["wiped"]
    read = status_of(lambda: node.call("GET", "/v1/regions/r", key=key))
    print(f"the tablet's sync answers {synced}, wiped: {is_wiped}; the key gets {read}")
    return not is_wiped or read == 200


staged(main)
