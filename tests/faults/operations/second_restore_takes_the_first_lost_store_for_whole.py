"""A restore takes a lost store that is older than the backup for whole, and undoes a revocation.

The cloud was restored once, from `live` to `live-2`. It is backed up, and then a tablet is revoked
and a record deleted. For the second restore, the operator's script still says `--lost-store live`.
That store was given up before the backup was taken, as the backup's history shows. Yet the restore
succeeds with no warning and no --accept-loss. The revoked token works, and the record is back.

Right: the restore says that the lost store lacks what the copy has, and stops, as it does when no
restore lies between the two. CONTROL=1 names `live-2`.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, second, third = (rig.dir / name for name in ("live", "live-2", "live-3"))
    node, base = node_on(rig, live), vectors(3)
    node.upsert("r", ["a", "b", "c"], base)
    tokens = {name: rig.cli("enroll", name, "--region", "r") for name in ("t", "stolen")}
    rig.cli("backup", "--store", live, second)
    node.kill()
    rig.cli("restore", "--store", second, "--lost-store", live)

    node = node_on(rig, second)
    node.upsert("r", ["d"], vectors(1, seed=1))
    rig.cli("backup", "--store", second, third)
    rig.cli("revoke", "stolen", "--wipe")
    node.delete("r", ["a"])
    tablet = rig.tablet_on("t", node.url, tokens["t"], ["--manual-sync"])
    tablet.sync(30)
    assert "a" not in tablet.ids(base[0])
    tablet.kill()
    node.kill()

    lost = second if os.environ.get("CONTROL") else live
    status, said = attempt(rig, "restore", "--store", third, "--lost-store", lost)
    if status:
        print(f"the restore stops: {last_line(said)}")
        assert lost == live
        return False
    print(said)
    node = node_on(rig, third)
    tablet, stolen = (rig.tablet_on(it, node.url, tokens[it], ["--manual-sync"]) for it in tokens)
    tablet.sync(30)
    is_back, answer = "a" in tablet.ids(base[0]), status_of(lambda: stolen.sync(30))
    print(f"the deleted record is back: {is_back}; the revoked tablet's sync answers {answer}")
    return is_back or answer == 200


staged(main)
