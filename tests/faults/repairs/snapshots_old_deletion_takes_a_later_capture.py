"""A region is deleted, a snapshot is taken, and the store is lost. An older backup is restored with
`--accept-loss`, so the region is back, and a tablet's capture is confirmed there. That tablet
is then retired. The snapshot turns up, and is restored where it is, with `--lost-store` and without
`--accept-loss`.

The snapshot's old deletion counts as the later write. The restore names it and exits with 0, and
the region is gone with the capture. A tablet that still has such a capture would send it again.

Right: the capture is carried over, or the restore stops and says what would be lost.
With CONTROL=1 the snapshot is copied by `backup` first.
"""

import shutil
import time

from boots import add, close, found
from bucket import attempt, node_on, staged, vectors
from rig import Refused
from steps import CONTROL, move_to


def main(rig, _):
    live, older, snapshot = (rig.dir / name for name in ("live", "older", "snapshot"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("backup", "--store", live, older)
    node.call("DELETE", "/v1/regions/r")
    close(node), shutil.copytree(live, snapshot), time.sleep(2)

    rig.cli("restore", "--store", older, "--accept-loss"), move_to(node, older)
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", "later"), tablet.sync(60)
    close(tablet), close(node)

    if CONTROL:
        rig.cli("backup", "--store", snapshot, snapshot := rig.dir / "copy")
    code, said = attempt(rig, "restore", "--store", snapshot, "--lost-store", older)
    print(said)
    if code:
        return print("the restore stopped")
    move_to(node, snapshot)
    try:
        record, fed = found(node, "/v1/regions/r/search").get("t/k"), len(node.feed("r"))
    except Refused as refusal:
        record, fed = None, refusal.status
    print(f"the cloud finds {record!r}, and its feed gives {fed}")
    return record != "later"


staged(main)
