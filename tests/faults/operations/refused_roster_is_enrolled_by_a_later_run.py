"""`enroll --from` carries out a request that the cloud had refused, during a later run for another
roster.

`enroll --from fleet.csv --replace` is run with a read-only key, and gets 403, so nothing has
happened. The operator drops the idea. Later, with an admin key and no `--replace`, another roster
of one new tablet is enrolled into the same `--out`. That run first sends the refused request, says
nothing of it, and so locks out the whole working fleet.

Right: the working tablet, which the second roster doesn't name, still syncs.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    node = node_on(rig, rig.dir / "live")
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("working", node.url)
    tablet.sync(30)
    reader = rig.cli("keys", "create", "--read-only")
    (rig.dir / "fleet.csv").write_text("name,region\nworking,r\n")
    (rig.dir / "new.csv").write_text("name,region\nnew,r\n")

    if not os.environ.get("CONTROL"):
        replace = ["enroll", "--from", "fleet.csv", "--out", "tokens.csv", "--replace"]
        code, said = attempt(rig, *replace, CELLSYNC_ADMIN_KEY=reader)
        assert code == 1, said
        assert "403" in said, said
        tablet.sync(30)
    code, said = attempt(rig, "enroll", "--from", "new.csv", "--out", "tokens.csv")
    synced = status_of(lambda: tablet.sync(10))
    print(
        f"the second run exits {code}: {last_line(said)}; the working tablet's sync gets {synced}"
    )
    return synced != 200


staged(main)
