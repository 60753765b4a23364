"""Putting the lost objects back undoes the revocations that the closed cloud has confirmed.

The store goes back, and the cloud closes. "Revocations and wipes still work", so the operator
revokes a key and a stolen tablet. Then the operator opens the cloud by putting the lost objects
back. The revocations took the names of lost slots of the control log. Copying over
them undoes both in silence. Copying only what is missing leaves a broken chain, on which no node
starts.

Right: what the cloud confirmed as revoked is refused throughout, the stolen tablet is wiped, and
the store ends sound. After a restore the cloud is open. A copy over everything may leave it closed
until then, as it replaces slots that a node saw.
"""

import os
import shutil
import time

from bucket import attempt, node_on, staged, vectors
from rig import Refused, status_of


def case(rig, name, overwrites, pause_s=0):
    live, snapshot, later = (rig.dir / f"{name}-{part}" for part in ("live", "snapshot", "later"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    key = rig.cli("keys", "create", "--name", "leaver")
    stolen, honest = rig.tablet(f"{name}-stolen", node.url), rig.tablet(f"{name}-honest", node.url)
    stolen.sync(30)
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    for at in range(4):
        rig.cli("enroll", f"later{at}", "--region", "r")
    honest.sync(30)
    node.kill()
    live.rename(later)
    snapshot.rename(live)
    node.start()
    assert status_of(lambda: honest.sync(3)) != 200
    assert status_of(lambda: node.upsert("r", ["b"], vectors(1))) == 503, "the cloud is not closed"

    def revoke():
        rig.cli("keys", "revoke", "leaver")
        rig.cli("revoke", f"{name}-stolen", "--wipe")

    if not os.environ.get("CONTROL"):
        revoke()
        assert status_of(lambda: node.call("GET", "/v1/keys", key=key)) == 401
    time.sleep(pause_s)
    node.kill()
    if overwrites:
        shutil.copytree(later, live, dirs_exist_ok=True, copy_function=shutil.copy)
    else:
        rig.cli("restore", "--store", live, "--lost-store", later)

    def is_undone(when):
        read = status_of(lambda: node.call("GET", "/v1/keys", key=key))
        write = status_of(
            lambda: node.call("POST", "/v1/regions/r/changes", {"delete": ["a"]}, key=key)
        )
        # The token itself, since a tablet that has been wiped asks no more.
        token, pack = stolen.env["CELLSYNC_TOKEN"], f"/sync/v1/regions/r/packs/{'0' * 32}"
        fetch = status_of(lambda: node.call("GET", pack, key=token))
        print(f"{name}, {when}: the key gets {read} and {write}, and the token {fetch}")
        return (read, write, fetch) != (401, 401, 401)

    try:
        node.start()
        if not os.environ.get("CONTROL") and is_undone("at the start"):
            return True
        if overwrites and status_of(lambda: node.upsert("r", ["b"], vectors(1))) == 503:
            print(f"{name}: the cloud stays closed until a restore")
            assert (live / "gone-back").exists(), "it refuses for another reason"
            if status_of(lambda: stolen.sync(3)) == 200:
                print(f"{name}: the stolen tablet syncs")
                return True
            node.kill()
            # Nothing tells the replaced slot from a confirmed write.
            rig.cli("restore", "--store", live, "--lost-store", later, "--accept-loss")
            node.start()
        if os.environ.get("CONTROL"):
            revoke()
        node.upsert("r", ["secret"], vectors(1, seed=2))
    except (RuntimeError, Refused) as failure:
        print(f"{name}: the cloud doesn't open: {failure}")
        return True
    if is_undone("in the open cloud"):
        return True
    status_of(lambda: stolen.sync(10))
    found = stolen.ids(vectors(1)[0])
    code, said = attempt(rig, "verify", "--store", live)
    print(f"{name}: the stolen tablet finds {found}; verify exits {code}: {said}")
    return bool(found) or code != 0


# The pause lets the node note the revocations' slots in its cache.
CASES = [("overwriting", True), ("overwriting-later", True, 3), ("restoring", False)]
staged(lambda rig, _: max(case(rig, *how) for how in CASES))
