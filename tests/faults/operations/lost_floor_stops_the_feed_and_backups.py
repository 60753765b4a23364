"""A log that has lost its newest floor fails its feed, its promotions and every update of a backup.

Readers fall back to the floor before, and so look for slots that were collected. A log that has
lost its first slots looks the same. The node's clocks are stepped on by half a day at a time
(libfaketime).

Right: `verify` fails, and after `verify --repair-from` all three work, with no restart. CONTROL=1
loses nothing.
"""

import os
import time

from boots import faketime_library
from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    store, backup, clock = rig.dir / "live", rig.dir / "nightly", rig.dir / "clock"
    clock.write_text("+0\n")
    plain = rig.env
    rig.env = plain | {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = node_on(rig, store, "--retention-days", "7")
    rig.env = plain | {"CELLSYNC_URL": node.url}
    for at in range(3):
        node.upsert("r", [f"a{at}"], vectors(1, seed=at))
    steps = iter(range(1, 200))
    while not (floors := sorted(store.glob("regions/r/floors/????????????????"))):
        (rig.dir / "next").write_text(f"+{next(steps) * 43200}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(1.1)
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    tablet = rig.tablet("t", node.url)
    ids = tablet.add(vectors(3))
    tablet.sync()
    node.kill()
    rig.cli("backup", "--store", store, backup)
    if not os.environ.get("CONTROL"):
        max(floors[0].parent.iterdir()).unlink()
    node.start()
    if not os.environ.get("CONTROL"):
        assert status_of(lambda: node.feed("r")) == 500
        assert attempt(rig, "verify", "--store", store)[0]
    print("repair:", attempt(rig, "verify", "--store", store, "--repair-from", backup)[1])
    fed = status_of(lambda: node.feed("r"))
    promoted = status_of(lambda: node.call("POST", "/v1/regions/r/promote", {"ids": ids}))
    updated, why = attempt(rig, "backup", "--store", store, backup)
    print(f"the feed gets {fed}, a promotion {promoted}")
    print(f"the update exits {updated}: {last_line(why)}")
    print("verify:", attempt(rig, "verify", "--store", store)[1])
    return (fed, promoted, updated) != (200, 200, 0)


staged(main)
