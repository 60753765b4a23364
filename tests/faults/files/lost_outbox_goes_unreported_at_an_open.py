"""A tablet has 5 unsent photos. While its app is closed, the folder `files/out` goes missing, as
after a cleaner of storage or a repair of the file system.

`cellsync verify` calls the folder sound. The next open has `pending_files: 0`, no damage and no
error, and a sync of files succeeds, which says that every saved file is confirmed. The cloud has
none.

Right: the photos arrive, or the status or the sync of files says that they are missing.
With CONTROL=1 the folder goes missing while the app is open.
"""

import os
import shutil

from boots import close
from bucket import staged
from rig import status_of
from steps import CONTROL, cloud_with_files, lines, save, sync_files


def main(rig, _):
    node = cloud_with_files(rig)
    tablet = rig.tablet("t", node.url)
    [save(tablet, os.urandom(50_000)) for _ in range(5)]
    CONTROL or close(tablet)
    shutil.rmtree(rig.dir / "t/files/out")
    CONTROL or tablet.start()

    answer, status = status_of(lambda: sync_files(tablet, 10)), tablet.status()
    shown = {key: status[key] for key in ("pending_files", "damage", "last_error")}
    arrived = len(lines(rig.cli("files", "list", "--region", "r")))
    print(
        f"the sync of files gets {answer}, the cloud has {arrived} of 5 photos, and the status has "
        f"{str(shown)[:150]}"
    )
    return answer == 200 and arrived < 5 and not any(shown.values())


staged(main)
