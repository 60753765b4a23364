"""Two folders of one name write an id, which is listed. The store goes back to an earlier backup,
with `--lost-store`. Both writes were once carried over without their conflict, in silence.

Right: it is listed once, also after a second run of the restore. CONTROL=1 takes the backup after
the conflict. In the second case upserts come first, so the writes get other slots.
"""

import os

from boots import add, close
from bucket import node_on, staged, vectors


def case(rig, upserts):
    store, backup = rig.dir / f"store{upserts}", rig.dir / f"backup{upserts}"
    node = node_on(rig, store)
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    lost, spare = (
        rig.tablet_on(f"{it}{upserts}", node.url, token, ["--manual-sync"]) for it in ("t", "spare")
    )
    rig.cli("backup", "--store", store, backup)
    for _ in range(upserts):
        node.upsert("r", ["b"], vectors(1))
    add(lost, "k", "old"), add(spare, "k", "new"), spare.sync(30), lost.sync(30)
    before = node.call("GET", "/v1/regions/r/conflicts")["conflicts"]
    assert before
    if os.environ.get("CONTROL"):
        rig.cli("backup", "--store", store, backup)
    close(node)
    for _ in range(2):
        rig.cli("restore", "--store", backup, "--lost-store", store)
    node.args[3] = str(backup)
    node.start(), lost.sync(30), spare.sync(30)
    after = node.call("GET", "/v1/regions/r/conflicts")["conflicts"]
    print(f"listed before: {before}, and after: {after}")
    return after != before


staged(lambda rig, _: any([case(rig, 0), case(rig, 5)]))
