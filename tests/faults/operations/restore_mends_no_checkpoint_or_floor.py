"""A backup with one lost checkpoint or damaged floor can't be restored, though the store has it.

Every store has these objects once its retention has passed. In three copies of a backup, a region's
checkpoint is lost, its floor is lost, or a bit of its floor flips. The lost store has the very same
objects, sound. The restore fails even with --accept-loss, or ends with a region that answers 500,
or the copy of step 2 fails. The days pass by libfaketime.

Right: a restore mends the backup's damaged objects from the lost store, and needs no --accept-loss.
CONTROL=1 leaves the damage out.
"""

import os
import shutil
import time
from pathlib import Path

from bucket import attempt, last_line, node_on, staged, vectors


def flip(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def main(rig, _):
    live, nightly = rig.dir / "live", rig.dir / "nightly"

    def set_day(day):
        (rig.dir / "draft").write_text(f"+{int(day * 86400)}\n")
        (rig.dir / "draft").replace(rig.dir / "time")

    set_day(0)
    rig.env |= {
        "LD_PRELOAD": os.environ.get("FAKETIME_LIB")
        or str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "time"),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = node_on(rig, live, "--retention-days", "2")
    node.upsert("r", ["a", "b"], vectors(2))
    for step in range(1, 40):
        set_day(step / 2)
        time.sleep(1)
        if not (live / "regions/r/slots/0000000000000001").exists():
            break
    rig.cli("backup", "--store", live, nightly)
    node.kill()

    failures = 0
    cases = [("checkpoints", Path.unlink), ("floors", Path.unlink), ("floors", flip)]
    for number, (folder, damage) in enumerate(cases):
        backup, new = rig.dir / f"backup-{number}", rig.dir / f"new-{number}"
        shutil.copytree(nightly, backup)
        path = max((backup / "regions/r" / folder).iterdir())
        assert path.read_bytes() == (live / path.relative_to(backup)).read_bytes()
        if not os.environ.get("CONTROL"):
            damage(path)
        status, said = attempt(rig, "backup", "--store", backup, new)
        if not status:
            status, said = attempt(rig, "restore", "--store", new, "--lost-store", live)
        print(f"{damage.__name__} in {folder}: exit {status}, {last_line(said)}")
        failures += status != 0
    return failures > 0


staged(main)
