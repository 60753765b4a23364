"""One `backup` with its two stores swapped, after a drill, ruins the backup for good.

The operator copies the nightly backup, and rehearses on the copy. For the next drill they type the
two stores of that copy the wrong way round. The drill's logs continue the backup's, so `backup`
updates the nightly one from the drill's copy, and exits 0. The backup now has every token revoked.
`restore` refuses it, and if that is overridden, the restore locks the whole fleet out.

Right: a drill's copy updates no backup that isn't a drill's. CONTROL=1 leaves that command out.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, nightly, drill, copy = (rig.dir / it for it in ("live", "nightly", "drill", "live-2"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    rig.cli("backup", "--store", live, nightly)
    rig.cli("backup", "--store", nightly, drill)
    rig.cli("restore", "--store", drill, "--lost-store", live, "--drill")
    if not os.environ.get("CONTROL"):
        print("the swapped backup:", attempt(rig, "backup", "--store", drill, nightly))

    node.kill()
    rig.cli("backup", "--store", nightly, copy)
    status, said = attempt(rig, "restore", "--store", copy, "--lost-store", live)
    print(f"the restore exits with {status}: {last_line(said)}")
    if status:
        (copy / "restore-drill").unlink()
        rig.cli("restore", "--store", copy, "--lost-store", live, "--accept-loss")
    tablet = rig.tablet_on("t", node_on(rig, copy).url, token, ["--manual-sync"])
    synced = status_of(lambda: tablet.sync(30))
    print(f"the tablet's sync gets {synced}")
    return status != 0 or synced != 200


staged(main)
