"""The twin of restored_fast_folders_capture_undoes_a_delete_after_a_lossy_restore.py.

The back office deletes an id after `restore --accept-loss`. Only then is a new tablet, whose
calendar is two hours fast, given a capture with that key. It starts after a reboot that has set its
calendar right. The store and the folder show what they show in the twin, where the delete must win.

Right: the capture was made after the delete, and stays. Needs faketime and unshare.
"""

import shutil

from boots import add, boot, close, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, backup, folder = (rig.dir / name for name in ("live", "backup", "t"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, backup)
    close(tablet), shutil.rmtree(folder)

    close(node), rig.cli("restore", "--store", backup, "--accept-loss")
    node.args[node.args.index(str(live))] = str(backup)
    node.start(), node.change("r", delete=["t/x"])
    boot(rig, tablet, "+2h"), add(tablet, "x", "new")
    close(tablet), boot(rig, tablet), tablet.sync(60)
    answers = [found(node, "/v1/regions/r/search"), found(tablet)]
    print(f"the cloud and the tablet have {answers}")
    return answers != [{"t/x": "new"}] * 2


staged(main)
