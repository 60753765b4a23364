"""Half-way through an upgrade, the last node of 0.5.0 is down for a reboot. The office's nightly
delete by age runs meanwhile, and isn't refused. The node comes back, still on 0.5.0.

A tablet saves one of the expired photos again, and the office puts an expired manual again. The old
node confirms both, but writes them to a generation that has ended. No upgraded node serves them,
and the next delete by age erases them, though they are minutes old.

Right: what was confirmed can be read once all nodes are upgraded, or the delete or the old node is
refused. With CONTROL=1 that node comes back upgraded. CELLSYNC_0_5_0_BIN names the old program.
"""

import os
import time

from boots import close
from bucket import attempt, node_on, staged
from file_steps import CONTROL, cloud, put, read, sync_files
from rig import binary


def main(rig, _):
    old, photo, manual = cloud(rig, north="hold"), os.urandom(5000), os.urandom(9000)
    close(old)
    old.args[0] = os.environ["CELLSYNC_0_5_0_BIN"]
    old.start()
    tablet = rig.tablet("t", old.url, "north")
    new = node_on(rig, rig.dir / "store", "--files", rig.dir / "files")
    names = [put(tablet, photo), put(old, manual, "north")]
    sync_files(tablet)
    for file in (rig.dir / "files").glob("*/north/*"):
        os.utime(file, (time.time() - 100 * 86400,) * 2)

    close(old)
    expire = ["files", "delete", "--region", "north", "--older-than-days", 90, "--yes"]
    deadline = time.monotonic() + 30
    while (said := attempt(rig, *expire))[0]:
        if time.monotonic() > deadline:
            return print(f"the delete is refused: {said[1]}")
        time.sleep(1)
    assert said[1].endswith("deleted 2 files"), said
    if CONTROL:
        old.args[0] = binary()
    try:
        old.start()
    except RuntimeError as refusal:
        return print(refusal)
    put(tablet, photo), put(old, manual, "north")
    assert sync_files(tablet)["pending_files"] == 0

    close(old)
    old.args[0] = binary()
    old.start()
    kept = sum(read(new, name, "north") is not None for name in names)
    time.sleep(3)
    print(attempt(rig, *expire)[1])
    left = [path for path in (rig.dir / "files").glob("*/north/*") if "marks" not in path.parts]
    print(f"the cloud serves {kept} of 2 confirmed files, and its store has {len(left)} copies")
    return kept < 2


staged(main)
