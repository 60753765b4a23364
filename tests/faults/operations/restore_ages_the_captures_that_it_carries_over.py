"""Captures that a restore has just carried over leave the feed within a day.

The retention is 7 days, and the backup is 10 days old. Yesterday a tablet uploaded five captures,
and another tablet was enrolled. `restore --lost-store --accept-loss` says that it has carried the
captures over. But it dates them by the backup's time, and the store's time then jumps by 10 days
as it takes the control log. So the first garbage collection erases them, unread. The days pass by
libfaketime.

Right: the feed keeps each capture for the retention. CONTROL=1 leaves the enrolment out.
"""

import os
import time
from pathlib import Path

from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    live, new, day = rig.dir / "live", rig.dir / "live-2", 0.0

    def pass_days(days):
        nonlocal day
        for _ in range(int(2 * days)):
            day += 0.5
            (rig.dir / "draft").write_text(f"+{int(day * 86400)}\n")
            (rig.dir / "draft").replace(rig.dir / "time")
            time.sleep(1)

    (rig.dir / "time").write_text("+0\n")
    rig.env |= {
        "LD_PRELOAD": os.environ.get("FAKETIME_LIB")
        or str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "time"),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = node_on(rig, live, "--retention-days", "7")
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    rig.cli("backup", "--store", live, new)
    node.upsert("r", ["b"], vectors(1))
    pass_days(10)

    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    ids = tablet.add(vectors(5, seed=1))
    tablet.sync(30)
    tablet.kill()
    if not os.environ.get("CONTROL"):
        rig.cli("enroll", "u", "--region", "r")

    node.kill()
    status, said = attempt(rig, "restore", "--store", new, "--lost-store", live, "--accept-loss")
    print(said)
    assert status == 0
    node = node_on(rig, new, "--retention-days", "7")
    assert len(node.feed("r")) == len(ids)
    pass_days(1)
    time.sleep(2)
    rig.tablet_on("t", node.url, token, ["--manual-sync"]).sync(30)
    fed = len(node.feed("r"))
    print(f"a day after their upload, the feed has {fed} of {len(ids)} captures")
    return fed != len(ids)


staged(main)
