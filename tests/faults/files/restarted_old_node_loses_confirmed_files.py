"""Half-way through an upgrade, the last node of 0.5.0 is down for a reboot. The office's nightly
delete by age runs meanwhile, and isn't refused. The node comes back, still on 0.5.0.

A tablet saves one of the expired photos again, and the office puts an expired manual again. The old
node would write them to a generation that has ended. No upgraded node would serve them, and the
next delete by age would erase them, though they are minutes old.

Right: the old node refuses them, or they can be read once all nodes are upgraded. The tablet's
photo arrives in the end. With CONTROL=1 that node comes back upgraded. CELLSYNC_0_5_0_BIN names the
old program.
"""

import os
import time

from boots import close
from bucket import attempt, node_on, staged
from file_steps import CONTROL, cloud, put, read, sync_files
from rig import binary, status_of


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
    deadline = time.monotonic() + 120
    while (said := attempt(rig, *expire))[0] and time.monotonic() < deadline:
        time.sleep(1)
    assert said[1].endswith("deleted 2 files"), said
    if CONTROL:
        old.args[0] = binary()
    old.start()
    put(tablet, photo), status_of(lambda: sync_files(tablet, 10))
    status = status_of(lambda: put(old, manual, "north"))
    print(f"the put gets {status}, and {tablet.status()['pending_files']} files are pending")
    assert status in (200, 409)
    confirmed = names if status == 200 else names[:1]

    close(old)
    old.args[0] = binary()
    old.start()
    assert sync_files(tablet)["pending_files"] == 0
    assert attempt(rig, *expire)[1].endswith("deleted 0 files")
    kept = sum(read(new, name, "north") is not None for name in confirmed)
    print(f"the cloud serves {kept} of {len(confirmed)} confirmed files")
    return kept < len(confirmed)


staged(main)
