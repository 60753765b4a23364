"""Putting the lost objects back beside a running node still undoes a closed cloud's revocation.

The objects are copied in the order of their names, at 20 a second. The cloud opens as soon as the
slot that a tablet has witnessed is back. It logs the revocation under the name of a lost slot that
is still to come, and removes revocations/. The copy then overwrites that slot, or brings a later
checkpoint, which lacks it.

Right: the cloud takes no write while objects are still to come, "what you have revoked meanwhile
stays revoked" throughout, and a node starts. After the copy the cloud may stay closed, as the
revocation's own slots are gone, but only until a restore. CONTROL=1 stops the node during the copy.
"""

import os
import shutil
import time

from bucket import node_on, staged, vectors
from rig import status_of


def case(rig, name, overwrites):
    live, snapshot, later = (rig.dir / f"{name}-{part}" for part in ("live", "snapshot", "later"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    key = rig.cli("keys", "create", "--name", "leaver")
    tablet = rig.tablet(name, node.url)
    tablet.sync(30)
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    for number in range(80):
        node.call("POST", "/v1/devices", {"devices": [{"name": f"t{number}", "regions": ["r"]}]})
        if number == 0:
            tablet.sync(30)
    node.kill()
    live.rename(later)
    snapshot.rename(live)
    shutil.rmtree(node.args[node.args.index("--cache") + 1])
    node.start()
    assert status_of(lambda: tablet.sync(3)) != 200
    assert status_of(lambda: node.upsert("r", ["b"], vectors(1))) == 503, "the cloud is not closed"
    rig.cli("keys", "revoke", "leaver")
    assert status_of(lambda: node.call("GET", "/v1/keys", key=key)) == 401

    def answers():
        """To the revoked key's read, and to the operator's write."""
        read = status_of(lambda: node.call("GET", "/v1/keys", key=key))
        return read, status_of(lambda: node.delete("r", ["none"]))

    is_running = overwrites and not os.environ.get("CONTROL")
    if not is_running:
        node.kill()
    if overwrites:
        for lost in sorted(path for path in later.rglob("*") if path.is_file()):
            target = live / lost.relative_to(later)
            if not target.exists() or target.read_bytes() != lost.read_bytes():
                time.sleep(0.05)
                if is_running and (halfway := answers()) != (401, 503):
                    print(f"{name}: before {target.name}, the key and a write get {halfway}")
                    return True
                target.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(lost, rig.dir / "part")
                (rig.dir / "part").replace(target)
    else:
        rig.cli("restore", "--store", live, "--lost-store", later)
    try:
        node.restart()
    except RuntimeError as failure:
        print(f"{name}: {failure}")
        return True
    read, write = answers()
    if read != 401:
        print(f"{name}: after the start, the revoked key gets {read}")
        return True
    if overwrites and write == 503:
        rig.cli("restore", "--accept-loss")
    read = status_of(lambda: node.call("GET", "/v1/regions/r/records/a", key=key))
    write = status_of(lambda: node.upsert("r", ["b"], vectors(1)))
    print(f"{name}: the revoked key's read gets {read}, and the operator's write gets {write}")
    return (read, write) != (401, 200)


staged(lambda rig, _: any([case(rig, "overwriting", True), case(rig, "restoring", False)]))
