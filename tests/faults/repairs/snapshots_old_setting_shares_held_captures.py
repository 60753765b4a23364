"""A region is set to share, a snapshot is taken, and the store is lost. An older backup is restored
with `--accept-loss`, and the operator then sets the region to hold. The snapshot turns up, and is
restored where it is, with `--lost-store` and without `--accept-loss`.

The snapshot's old setting counts as the later one, and the restore doesn't say so. The next capture
goes to every tablet unreviewed.

Right: the region still holds, or the restore stops. With CONTROL=1 the snapshot is copied by
`backup` first.
"""

import shutil
import time

from boots import add, close, found
from bucket import attempt, node_on, staged, vectors
from steps import CONTROL, move_to


def main(rig, _):
    live, older, snapshot = (rig.dir / name for name in ("live", "older", "snapshot"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    rig.cli("backup", "--store", live, older)
    rig.cli("region", "r", "--captures", "share")
    close(node), shutil.copytree(live, snapshot), time.sleep(2)

    rig.cli("restore", "--store", older, "--accept-loss"), move_to(node, older)
    rig.cli("region", "r", "--captures", "share"), rig.cli("region", "r", "--captures", "hold")
    tablet, other = rig.tablet("t", node.url), rig.tablet("u", node.url)
    close(node)

    if CONTROL:
        rig.cli("backup", "--store", snapshot, snapshot := rig.dir / "copy")
    code, said = attempt(rig, "restore", "--store", snapshot, "--lost-store", older)
    print(said)
    if code:
        return print("the restore stopped")
    move_to(node, snapshot)
    add(tablet, "k", "unreviewed"), tablet.sync(60), other.sync(60)
    print(
        f"the region's mode is {node.call('GET', '/v1/regions/r')['captures']}, and another tablet "
        f"finds {found(other)}"
    )
    return bool(found(other))


staged(main)
