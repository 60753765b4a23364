"""A photo has been shared for 89 days. The office now uses it in a record, and shares it, and the
answer says that it is shared. Two days later `cellsync files delete --older-than-days 90` erases
it, as a share of a file that is shared already doesn't renew its age. The script sets the file's
date back in place of waiting. With CONTROL=1 the photo waits in the inbox instead.

Right: a file's age counts from when it was last uploaded or shared, so the photo stays.
"""

import os

from bucket import attempt, staged
from file_steps import CONTROL, cloud, put, read, sync_files


def let_pass(rig, name, days):
    for file in (rig.dir / "files").glob(f"*/north/{name}*"):
        date = file.stat().st_mtime - days * 86400
        os.utime(file, (date, date))


def main(rig, _):
    node = cloud(rig, north="hold" if CONTROL else "share")
    tablet = rig.tablet("t", node.url, "north")
    name = put(tablet, os.urandom(2000))
    sync_files(tablet)
    let_pass(rig, name, 89)
    count = ["files", "delete", "--region", "north", "--older-than-days", "88"]
    assert "would delete 1 files" in attempt(rig, *count)[1]
    print(rig.cli("files", "share", "--region", "north", name).replace("\n", ""))
    let_pass(rig, name, 2)
    print(rig.cli(*["files", "delete", "--region", "north", "--older-than-days", "90", "--yes"]))
    is_lost = read(node, name, "north") is None
    print(f"a photo that was shared two days ago is {'erased' if is_lost else 'kept'}")
    return is_lost


staged(main)
