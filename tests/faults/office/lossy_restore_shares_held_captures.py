"""After `restore --accept-loss`, captures that were held for review reach every tablet.

The region was set to `hold` after the backup. The operator repeats all that the manual and the
command name: revocations, assignments and deletes. Neither says that settings go back too. The
tablet sends its captures again, and they are shared, though nobody promoted them. Setting `hold`
again doesn't take them back, and nor does a rollback.

Right: a held capture is searched only by its own tablet until it is promoted. At the least, the
restore says that regions' settings are undone, and must be repeated before tablets are let in.
"""

import os
import re

from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    live, new, photos = rig.dir / "live", rig.dir / "live-2", vectors(5, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet, other = rig.tablet("t", node.url), rig.tablet("other", node.url)
    if os.environ.get("CONTROL"):
        rig.cli("region", "r", "--captures", "hold")
    rig.cli("backup", "--store", live, new)
    rig.cli("region", "r", "--captures", "hold")
    tablet.add(photos), tablet.sync(), other.sync()
    assert other.ids(photos[0]) == ["a"]
    node.kill()

    code, said = attempt(rig, "restore", "--store", new, "--accept-loss")
    assert code == 0, said
    if re.search(r"setting|\bhold\b|\bmode\b", said):
        return print("the restore warns that settings are undone")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    restored = node.call("GET", "/v1/regions/r")["version"]
    tablet.sync()
    rig.cli("region", "r", "--captures", "hold")
    rig.cli("rollback", "--region", "r", restored)
    other.sync()
    shared = len(other.ids(photos[0])) - 1
    print(f"another tablet finds {shared} of 5 captures that were held, and never promoted")
    return shared > 0


staged(main)
