"""A region whose tablets were enrolled ahead shares its captures, though the collection says
`hold`.

`collection --captures hold` is set, and two tablets are enrolled for a region that has had no
write. A restore gives that region's log a slot. After the retention, garbage collection pads that
log, and the pad counts as the region's first write. So the real first write no longer sets the
mode, and one tablet's unreviewed capture reaches the other. The days pass by libfaketime.

Right: the region holds its captures, and the second tablet finds none.
"""

import os
import time
from pathlib import Path

from bucket import node_on, staged, vectors


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"

    def set_day(day):
        (rig.dir / "draft").write_text(f"+{int(day * 86400)}\n")
        (rig.dir / "draft").replace(rig.dir / "time")

    set_day(0)
    rig.env |= {
        "LD_PRELOAD": os.environ.get("FAKETIME_LIB")
        or str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "time"),
        "FAKETIME_NO_CACHE": "1",
    }
    node = node_on(rig, live, "--retention-days", "2")
    rig.cli("collection", "--dim", 384, "--captures", "hold")
    tokens = {tablet: rig.cli("enroll", tablet, "--region", "r") for tablet in "tu"}
    if not os.environ.get("CONTROL"):
        rig.cli("backup", "--store", live, new)
        node.kill()
        rig.cli("restore", "--store", new, "--lost-store", live)
        node = node_on(rig, new, "--retention-days", "2")
    t, u = (rig.tablet_on(tablet, node.url, tokens[tablet], ["--manual-sync"]) for tablet in "tu")
    t.sync(30)
    for step in range(1, 9):
        set_day(step / 2)
        time.sleep(1.1)

    t.add(vectors(1, 384))
    t.sync(30)
    u.sync(30)
    mode, found = node.call("GET", "/v1/regions/r")["captures"], u.ids(vectors(1, 384)[0])
    print(f"the region's mode is {mode}, and the other tablet finds {found}")
    return mode != "hold" or bool(found)


staged(main)
