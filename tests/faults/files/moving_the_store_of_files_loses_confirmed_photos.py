"""The operator moves the store of files as the manual says: "To move the files, copy `identity`
with them". The nodes run during the copy, as they may for a backup, and are then restarted one at a
time on the new place.

Both places have the cloud's identity, so a node that is still on the old one goes on confirming
photos there. The tablet takes them for safe. Once every node has moved, the cloud lacks them, and
nothing says so.

Right: every confirmed photo can be read after the move. It exits with 0 too if the manual's
sentence has been given the missing step. With CONTROL=1 the photos are confirmed before the copy.
"""

import os
import shutil
from pathlib import Path

from boots import close
from bucket import node_on, staged
from steps import CONTROL, cloud_with_files, read, save, sync_files


def main(rig, _):
    if (
        "To move the files, copy `identity` with them. To begin"
        not in Path("docs/files.md").read_text()
    ):
        return print("the manual has other steps")
    old, new = rig.dir / "files", rig.dir / "new"
    nodes = [cloud_with_files(rig), node_on(rig, rig.dir / "store", "--files", old)]
    tablet = rig.tablet("t", nodes[1].url)

    def photograph():
        names = [save(tablet, os.urandom(50_000)) for _ in range(5)]
        assert sync_files(tablet)["pending_files"] == 0
        return names

    def move(node):
        close(node)
        node.args[node.args.index("--files") + 1] = str(new)
        node.start()

    names = photograph()
    shutil.copytree(old, new), move(nodes[0])
    assert read(nodes[0], f"/v1/regions/r/files/{names[0]}")
    names += [] if CONTROL else photograph()
    move(nodes[1]), sync_files(tablet)
    kept = sum(bool(read(nodes[0], f"/v1/regions/r/files/{name}")) for name in names)
    print(f"the cloud has {kept} of {len(names)} confirmed photos")
    return kept < len(names)


staged(main)
