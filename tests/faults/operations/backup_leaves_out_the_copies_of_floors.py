"""A store is moved by way of `backup`, and then loses a floor. If the move has left out
`floor-copies/`, a repair from an older backup brings an erased record back. Needs faketime.

Right: nothing erased comes back. With CONTROL=1 the store is not moved.
"""

import os
import time

from boots import close, faketime_library
from bucket import attempt, node_on, staged, vectors

SECRET = "erase-this-record"


def holders(store):
    files = (it for it in store.rglob("*") if it.is_file())
    return [str(it.relative_to(store)) for it in files if SECRET.encode() in it.read_bytes()]


def main(rig, _):
    store, backup, clock = rig.dir / "live", rig.dir / "backup", rig.dir / "clock"
    steps = iter(range(1, 200))

    def pass_half_a_day():
        (rig.dir / "next").write_text(f"+{next(steps) * 43200}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(1.1)

    clock.write_text("+0\n")
    rig.env |= {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = node_on(rig, store, "--retention-days", "7")
    node.upsert("r", [SECRET], vectors(1)), node.delete("r", [SECRET])
    node.upsert("r", ["a"], vectors(1))
    rig.cli("backup", "--store", store, backup)
    while not (floors := sorted(store.glob("regions/r/floors/" + "?" * 16))):
        pass_half_a_day()
    pass_half_a_day(), close(node)
    assert not holders(store)
    if not os.environ.get("CONTROL"):
        rig.cli("backup", "--store", store, rig.dir / "moved")
        store.rename(rig.dir / "old")
        (rig.dir / "moved").rename(store)
        print("copies:", len(list(store.glob("regions/r/floor-copies/*"))))
    floors[-1].unlink()
    status, said = attempt(rig, "verify", "--store", store, "--repair-from", backup)
    print(status, said)
    print("the erased record is in", back := holders(store))
    return bool(back)


staged(main)
