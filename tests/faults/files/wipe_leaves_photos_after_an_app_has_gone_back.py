"""A tablet has confirmed photos in its cache, and its app is put back to release 0.4.0. The manual
says that a folder can't go back, but 0.4.0 opens it with no word. The tablet is then lost, and is
wiped.

It says `wiped`, and the office is told that the order has reached it. Every photo is still on its
disk.

Right: 0.4.0 refuses the folder, or the photos are gone. With CONTROL=1 the app stays on this
release. It needs the program of 0.4.0 in CELLSYNC_0_4_0_BIN.
"""

import os
import time

from boots import add, close
from bucket import staged
from rig import status_of
from steps import CONTROL, cloud_with_files, save, sync_files


def main(rig, _):
    node = cloud_with_files(rig)
    tablet = rig.tablet("t", node.url)
    (
        [add(tablet, str(n), save(tablet, os.urandom(50_000))) for n in range(5)],
        sync_files(tablet),
        close(tablet),
    )
    tablet.args[0] = tablet.args[0] if CONTROL else os.environ["CELLSYNC_0_4_0_BIN"]
    try:
        tablet.start()
    except RuntimeError:
        return print("the folder is refused")
    rig.cli("revoke", "t", "--wipe"), status_of(lambda: tablet.sync(10)), time.sleep(2)
    assert tablet.status()["wiped"]
    left = [
        path
        for path in (rig.dir / "t").rglob("*")
        if path.is_file() and path.stat().st_size == 50_000
    ]
    print(f"the wiped tablet has {len(left)} of 5 photos on its disk")
    return bool(left)


staged(main)
