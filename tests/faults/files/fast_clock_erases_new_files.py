"""The machine that runs `cellsync files delete --older-than-days 90 --yes` has a calendar that is a
year fast. The nodes and the store have the right time. The command erases photos that a tablet has
had confirmed seconds ago. Nothing brings them back: the tablet sends no confirmed file again, and
`cellsync backup` leaves files alone. Needs faketime.

Right: a file's age goes by the store's clock, so no file is erased. A clear refusal is right too.
"""

import os

from boots import faketime_library
from bucket import attempt, last_line, staged
from file_steps import CONTROL, cloud, put, read, sync_files


def main(rig, _):
    node = cloud(rig, north="hold")
    tablet = rig.tablet("t", node.url, "north")
    names = [put(tablet, os.urandom(2000)) for _ in range(20)]
    assert sync_files(tablet)["pending_files"] == 0
    assert all(read(node, name, "north") for name in names)

    clock = {"LD_PRELOAD": faketime_library(), "FAKETIME": "+0" if CONTROL else "+365d"}
    command = ["files", "delete", "--region", "north", "--older-than-days", "90", "--yes"]
    print(last_line(attempt(rig, *command, FAKETIME_DONT_FAKE_MONOTONIC="1", **clock)[1]))
    sync_files(tablet)
    lost = sum(read(node, name, "north") is None for name in names)
    print(f"{lost} of {len(names)} photos that were seconds old are erased")
    return lost > 0


staged(main)
