"""After a restore, an update of the other backup exits 0 and leaves it unusable.

Two backups are updated in turn, as restores.md suggests. The live store collects garbage between
them, so only the newer one has `control/floors/1`. The operator goes back to the older one. The
restored store later collects too, and makes a `floors/1` of its own, with a higher floor. An update
of the newer backup takes its own `floors/1` for that one, as name and size agree, and yet deletes
the slots under the store's floor. It exits 0. `verify` then says "control lacks slot N", and step 2
of a restore refuses the backup. No fault is needed. The days pass by libfaketime.

Right: the update is refused and the backup stays sound, or it succeeds and the backup is sound.
"""

import os
import time
from pathlib import Path

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, _):
    live, new, older, newer = (rig.dir / name for name in ("live", "live-2", "older", "newer"))

    def set_day(day):
        (rig.dir / "draft").write_text(f"+{int(day * 86400)}\n")
        (rig.dir / "draft").replace(rig.dir / "time")
        time.sleep(2)

    def await_collection(store, day):
        # One that is under way as the clock jumps finds nothing, and the next is hours later.
        for later in (0, 0.3):
            set_day(day + later)
            for _ in range(300):
                if list(store.glob("control/floors/0*")):
                    return time.sleep(1)
                time.sleep(0.1)
        raise RuntimeError("nothing was collected")

    set_day(0)
    rig.env |= {
        "LD_PRELOAD": os.environ.get("FAKETIME_LIB")
        or str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "time"),
        "FAKETIME_NO_CACHE": "1",
    }
    node = node_on(rig, live, "--retention-days", "2")
    node.upsert("r", ["a", "b"], vectors(2))
    set_day(1)
    for name in "tuv":
        rig.cli("enroll", name, "--region", "r")
    rig.cli("audit")
    rig.cli("backup", "--store", live, older)
    await_collection(live, 2.5)
    rig.cli("backup", "--store", live, newer)
    node.kill()

    rig.cli("backup", "--store", newer if os.environ.get("CONTROL") else older, new)
    rig.cli("restore", "--store", new, "--lost-store", live)
    node_on(rig, new, "--retention-days", "2")
    await_collection(new, 3.7)

    rig.cli("verify", "--store", newer)
    code, _said = attempt(rig, "backup", "--store", new, newer)
    verified, faults = attempt(rig, "verify", "--store", newer)
    copied, refusal = attempt(rig, "backup", "--store", newer, rig.dir / "live-3")
    print(
        f"the update exits {code}; verify exits {verified} ({faults.splitlines()[0]}); step 2 "
        f"exits {copied} {last_line(refusal)}"
    )
    return bool(verified or copied)


staged(main)
