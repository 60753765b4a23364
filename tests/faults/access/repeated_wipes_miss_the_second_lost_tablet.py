"""After `restore --accept-loss`, a wipe that succeeds misses a tablet whose token came before it.

Since the backup, a name's tablet was lost, wiped and replaced, and so was the replacement. After
the restore the operator repeats both wipes. The second changes nothing, as wipes are counted by
the tokens that the store knows, so the second lost tablet keeps its records.

Right: "A wipe of its name reaches it, unless it had followed that wipe" (docs/restores.md).
With CONTROL=1 the name is enrolled between the two wipes.
"""

import os

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("enroll", "t", "--region", "r")
    rig.cli("backup", "--store", live, new)
    rig.cli("revoke", "t", "--wipe")
    tablet = rig.tablet("t", node.url)
    tablet.sync(60)
    rig.cli("revoke", "t", "--wipe")
    node.kill()
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    rig.cli("revoke", "t", "--wipe")
    if os.environ.get("CONTROL"):
        rig.cli("enroll", "t", "--region", "r")
    rig.cli("revoke", "t", "--wipe")
    assert status_of(lambda: tablet.sync(20)) != 200
    found = tablet.ids(vectors(1)[0])
    print(f"the lost tablet finds {found}")
    return bool(found)


staged(main)
