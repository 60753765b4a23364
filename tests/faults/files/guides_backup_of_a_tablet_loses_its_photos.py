"""An offline tablet has 5 captures, each of which names a photo. The app backs up just what the app
guide names, and the tablet's folder is later put back from that backup.

The guide says that the rest can be made again, but the photos are gone. The status has
`pending_files: 0` and no damage, a sync of files succeeds, and the cloud gets 5 captures that name
photos which never come.

Right: the photos reach the cloud. The script reads the guide's list, and takes the whole folder if
there is none. With CONTROL=1 the backup has `files/` too.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

from boots import add, close
from bucket import staged
from steps import CONTROL, cloud_with_files, read, save, sync_files


def main(rig, _):
    node = cloud_with_files(rig)
    tablet, folder, old = rig.tablet("t", node.url), rig.dir / "t", rig.dir / "old"
    names = [save(tablet, os.urandom(50_000)) for _ in range(5)]
    [add(tablet, name[:8], {"photo": name}) for name in names]
    close(tablet), folder.rename(old), folder.mkdir()

    advice = re.search(r"^- Back up (.*?)\. ", Path("docs/app-guide.md").read_text(), re.M)
    patterns = (advice and re.findall("`(.*?)`", advice[1])) or ["*"]
    for pattern in patterns + ["files"] * CONTROL:
        for path in old.glob(pattern.rstrip("/")):
            subprocess.run(
                ["cp", "-a", "--parents", path.relative_to(old), folder], cwd=old, check=True
            )
    shutil.rmtree(old), tablet.start()

    status = sync_files(tablet)
    arrived = sum(bool(read(node, f"/v1/regions/r/files/{name}")) for name in names)
    shown = {key: status[key] for key in ("pending_files", "damage", "last_error")}
    print(
        f"with a backup of {patterns}, the cloud has {len(node.feed('r'))} captures and {arrived} "
        f"of 5 photos; the status has {shown}"
    )
    return arrived < 5


staged(main)
