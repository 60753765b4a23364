"""A tablet saves 5 photos and their captures, and syncs. A plain sync moves no file, so the tablet
has the only copies.

`cellsync status` calls it "in step", which the manual defines as "It has nothing to download or
upload". Nothing that the office can read shows the photos, so it may take the tablet for safe to
erase.

Right: the cloud doesn't call the tablet in step while it has unsent photos.
With CONTROL=1 the tablet makes a sync of files.
"""

import os
import time

from boots import add
from bucket import staged
from steps import CONTROL, cloud_with_files, lines, save, sync_files


def main(rig, _):
    node = cloud_with_files(rig)
    tablet = rig.tablet("t", node.url)
    for n in range(5):
        add(tablet, f"k{n}", {"photo": save(tablet, os.urandom(50_000))})
    CONTROL and sync_files(tablet)
    tablet.sync(60), tablet.sync(60), time.sleep(1)

    unsent = 5 - len(lines(rig.cli("files", "list", "--region", "r")))
    line = node.call("GET", "/v1/devices/t")
    print(line)
    print(f"the cloud lacks {unsent} of 5 photos, and calls the tablet {line['condition']}")
    return unsent > 0 and line["condition"] == "in_step"


staged(main)
