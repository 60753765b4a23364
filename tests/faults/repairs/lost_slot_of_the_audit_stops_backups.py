"""The store loses the newest slot of the audit, which last night's backup has. A new node gives
that number to another slot.

Every update of the backup is then refused as "a backup of another store". `verify` says `sound`,
and so does a repair from that backup, after which the update is still refused. No record or key is
affected.

Right: the update succeeds, at the latest after a repair. With CONTROL=1 nothing is lost.
"""

import shutil

from boots import close
from bucket import attempt, last_line, node_on, staged, vectors
from steps import CONTROL


def main(rig, _):
    live, backup = rig.dir / "live", rig.dir / "backup"
    node = node_on(rig, live)
    for n in range(3):
        node.upsert("r", [f"a{n}"], vectors(1)), rig.cli("audit")
    close(node), rig.cli("backup", "--store", live, backup)
    CONTROL or sorted(live.glob("audit/slots/*"))[-1].unlink()

    shutil.rmtree(node.log.with_suffix("")), node.start()
    node.upsert("r", ["b"], vectors(1)), rig.cli("audit")
    print(
        "a repair says:",
        last_line(attempt(rig, "verify", "--store", live, "--repair-from", backup)[1]),
    )
    code, said = attempt(rig, "backup", "--store", live, backup)
    print(f"the update exits with {code}: {last_line(said)}")
    return code != 0


staged(main)
