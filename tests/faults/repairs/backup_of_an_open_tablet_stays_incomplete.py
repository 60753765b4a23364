"""A tablet that is restored from a backup, which was taken while its app ran, says `complete:
false` for good.

The app guide says to back up `captures/` and `identity.*`, and doesn't say to close the device. A
copy that takes the region's logs before the journal misses what is added in between. Here that is
one capture, which begins a new file of the log, and which the cloud confirms. After the restore and
a sync, the tablet has every record of the region, that capture too. Yet every answer says that
records may be missing, `get` of an own id that doesn't exist fails, and the fleet's status calls
the tablet failing.

Right: the restored tablet is complete once it is in step, as the cloud has all that the copy lacks.
CONTROL=1 copies the journal first. It exits with 0 too if the guide's sentence says to close the
device.
"""

import os
import shutil
from pathlib import Path

import rig as library
from boots import close
from bucket import staged, vectors
from rig import status_of


def main(rig, _):
    guide = (Path(library.__file__).parents[3] / "docs/app-guide.md").read_text().lower()
    if any("back up" in line and "close" in line for line in guide.splitlines()):
        print("the guide says to close the device first")
        return 0
    node, points = rig.node(), vectors(4_000, 384)
    rig.load("r", points[:100])
    rig.cli("region", "r", "--captures", "share")
    tablet, folder, backup = rig.tablet("t", node.url), rig.dir / "t", rig.dir / "backup"
    logs, used = folder / "captures/r", 2_300
    tablet.add(points[100:used])
    tablet.sync()

    def copy_logs():
        shutil.copytree(logs, backup / "captures/r", dirs_exist_ok=True)

    def copy_journal():
        shutil.copytree(
            folder / "captures", backup / "captures", dirs_exist_ok=True, ignore=lambda *_: ["r"]
        )

    first, second = (
        (copy_journal, copy_logs) if os.environ.get("CONTROL") else (copy_logs, copy_journal)
    )
    files = len(list(logs.iterdir()))
    while len(list(logs.iterdir())) == files:  # until the one capture falls at the end of a file
        first()
        tablet.add(points[used][None])
        used += 1
    tablet.sync()
    second()
    for identity in folder.glob("identity.*"):
        shutil.copy(identity, backup)

    close(tablet)
    shutil.rmtree(folder)
    backup.rename(folder)
    for _ in range(2):
        tablet.start()
        status = tablet.sync()
        complete = tablet.search(points[0])["complete"]
        absent = status_of(lambda: tablet.call("GET", "/v1/records/t%2Fnone"))
        close(tablet)
    print(status["damage"])
    print(
        f"the tablet has {status['count']} of {used} records; complete: {complete}; an absent id "
        f"gets "
        f"{absent}; the fleet's status says {node.call('GET', '/v1/devices/t')['condition']}"
    )
    return not complete or absent != 404


staged(main)
