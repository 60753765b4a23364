"""A tablet of this release asks the cloud for its conflicts. It was once refused with
`tablet_too_old`, for good, as that request lacked the field that marks a release from 0.4.0 on.

By default two folders of one name write different keys. With CASE=upgrade a lone tablet of 0.4.0 is
upgraded with one unsent capture. With CASE=restore a lone tablet sends a capture again after
`restore --accept-loss`.

Right: every sync succeeds, and the tablet is not told to upgrade.
"""

import os

from boots import add, close, found
from bucket import staged, vectors
from rig import binary, status_of

CASE = os.environ.get("CASE")


def main(rig, _):
    node, backup = rig.node(), rig.dir / "backup"
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    if CASE == "upgrade":
        close(tablet)
        tablet.args[0], tablet.args[3] = (
            os.environ["CELLSYNC_0_4_0_BIN"],
            str(rig.dir / "old"),
        )
        tablet.start()
    add(tablet, "first", "note"), tablet.sync(30)
    rig.cli("backup", "--store", rig.dir / "store", backup)
    tablet.restart(), add(tablet, "second", "note")
    if CASE == "upgrade":
        close(tablet)
        tablet.args[0] = binary()
        tablet.start()
    elif CASE == "restore":
        (
            tablet.sync(30),
            close(node),
            rig.cli("restore", "--store", backup, "--accept-loss"),
        )
        node.args[3] = str(backup)
        node.start()
    else:
        spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
        add(spare, "other", "note"), status_of(lambda: spare.sync(5))
    statuses = [status_of(lambda: tablet.sync(5))]
    tablet.restart(), add(tablet, "later", "note"), node.delete("r", ["t/first"])
    statuses.append(status_of(lambda: tablet.sync(5)))
    print(statuses, tablet.status()["last_error"])
    print(
        "cloud:",
        sorted(found(node, "/v1/regions/r/search")),
        "tablet:",
        sorted(found(tablet)),
    )
    return statuses != [200, 200]


staged(main)
