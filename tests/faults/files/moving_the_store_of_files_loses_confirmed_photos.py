"""The operator moves the store of files by the manual's steps, while a tablet goes on sending
photos. The nodes run during the copies, and are then restarted one at a time on the new place.

A node that is still on the old place must confirm no photo that the new one will lack, and a photo
that is deleted between the two copies must not come back.

Right: every confirmed photo can be read after the move, and the deleted one can't. With CONTROL=1
no photo is sent between the first copy and the end of the move.
"""

import os
import shutil
from pathlib import Path

from boots import close
from bucket import node_on, staged
from rig import status_of
from steps import CONTROL, cloud_with_files, read, save, sync_files


def main(rig, _):
    manual = Path("docs/files.md").read_text()
    assert "Move `identity` out of the old place" in manual, "the manual has other steps"
    old, new = rig.dir / "files", rig.dir / "new"
    nodes = [cloud_with_files(rig), node_on(rig, rig.dir / "store", "--files", old)]
    tablet = rig.tablet("t", nodes[1].url)

    def photograph():
        names = [save(tablet, os.urandom(50_000)) for _ in range(5)]
        return names, status_of(lambda: sync_files(tablet, 10))

    def copy():
        shutil.copytree(old, new, ignore=shutil.ignore_patterns("identity"), dirs_exist_ok=True)

    def move(node):
        close(node)
        node.args[node.args.index("--files") + 1] = str(new)
        node.start()

    (deleted, *names), status = photograph()
    assert status == 200
    copy()
    names += [] if CONTROL else photograph()[0]
    assert tablet.status()["pending_files"] == 0
    assert rig.cli("files", "delete", "--region", "r", deleted) == "deleted 1 files"
    (old / "identity").rename(rig.dir / "identity")
    copy()
    (rig.dir / "identity").rename(new / "identity")
    move(nodes[0])
    assert read(nodes[0], f"/v1/regions/r/files/{names[0]}")
    names += [] if CONTROL else photograph()[0]
    move(nodes[1])
    assert sync_files(tablet)["pending_files"] == 0
    kept = sum(bool(read(nodes[0], f"/v1/regions/r/files/{name}")) for name in names)
    is_back = bool(read(nodes[0], f"/v1/regions/r/files/{deleted}"))
    print(f"the cloud has {kept} of {len(names)} confirmed photos, and the deleted one: {is_back}")
    return kept < len(names) or is_back


staged(main)
