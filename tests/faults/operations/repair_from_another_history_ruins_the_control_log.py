"""The cloud is restored from an older backup. Later it loses one slot of its control log, and the
operator repairs it from the wrong backup, which is from before that restore. The other history's
slot once filled the hole, after which no repair worked and no node started.

Right: the wrong backup changes nothing, and the right one mends the store. CONTROL=1 gives only the
right one.
"""

import os

from boots import close
from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    lost, live, wrong, right = (rig.dir / name for name in ("lost", "live", "wrong", "right"))

    def enroll_and_back_up(prefix, store, backup):
        for at in range(4):
            rig.cli("enroll", f"{prefix}{at}", "--region", "r")
        rig.cli("backup", "--store", store, backup)

    node = node_on(rig, lost)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("backup", "--store", lost, live)
    enroll_and_back_up("old", lost, wrong)
    close(node), rig.cli("restore", "--store", live, "--accept-loss")
    node = node_on(rig, live)
    enroll_and_back_up("new", live, right)
    close(node)
    (live / sorted(wrong.glob("control/slots/*"))[-2].relative_to(wrong)).unlink()
    for backup in [right] if os.environ.get("CONTROL") else [wrong, right]:
        status, said = attempt(rig, "verify", "--store", live, "--repair-from", backup)
        print(f"{backup.name}: {status} {said!r}")
    return status


staged(main)
