"""The nightly `cellsync files delete --older-than-days 90 --yes` runs while the office puts its
manuals again, as it must to keep them from ageing. The delete lists all files first, and then
removes what was old when it was listed. So a manual whose put was confirmed meanwhile is erased,
though it is seconds old. There is no fault: the region only has enough files for the delete to take
a while.

Right: a file whose put has returned is there afterwards, whichever of the two calls came first.
"""

import os
import threading
import time

from bucket import attempt, last_line, staged
from file_steps import CONTROL, cloud, put, read

PHOTOS, MANUALS = 100_000, 200


def main(rig, _):
    node, old = cloud(rig, north="share"), time.time() - 100 * 86400
    manuals = [os.urandom(2000) for _ in range(MANUALS)]
    names = [put(node, manual, "north") for manual in manuals]
    # A hundred days pass, in which the region's photos pile up. Empty files stand for those.
    shelf = rig.dir / "files/shared/north"
    for _ in range(PHOTOS):
        (shelf / os.urandom(32).hex()).touch()
    for file in (rig.dir / "files").glob("*/north/*"):
        os.utime(file, (old, old))

    command = ["files", "delete", "--region", "north", "--older-than-days", "90", "--yes"]
    assert f"would delete {PHOTOS + MANUALS} files" in attempt(rig, *command[:-1])[1]
    said = []
    deleting = threading.Thread(target=lambda: said.append(last_line(attempt(rig, *command)[1])))
    deleting.start()
    if CONTROL:
        deleting.join()
    assert CONTROL or deleting.is_alive()
    for manual in manuals:
        put(node, manual, "north")
    deleting.join()
    print(said[0])
    assert int(said[0].removeprefix("deleted ").removesuffix(" files")) >= PHOTOS
    lost = sum(read(node, name, "north") is None for name in names)
    print(f"{lost} of {MANUALS} manuals are gone, though each was put seconds ago")
    return lost > 0


staged(main)
