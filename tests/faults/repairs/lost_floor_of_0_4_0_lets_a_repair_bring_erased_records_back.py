"""A node of 0.4.0 erases a deleted record, and raises a floor of which it keeps no copy. After the
upgrade the log loses that floor, and is repaired from a backup from before the erasure. The repair
takes the collected slots for lost ones, and copies the erased record back.

It needs faketime, and the program of 0.4.0 in CELLSYNC_0_4_0_BIN.

Right: nothing erased is in the store after the repair. CONTROL=1 loses no floor.
"""

import os

from boots import close
from bucket import attempt, last_line, staged, vectors
from floors import floors, use_own_clock
from rig import Node, binary
from steps import CONTROL

SECRET = "erase-this-record"


def holders(store):
    files = (it for it in store.rglob("*") if it.is_file())
    return [str(it.relative_to(store)) for it in files if SECRET.encode() in it.read_bytes()]


def main(rig, _):
    store, backup, pass_half_a_day = rig.dir / "live", rig.dir / "backup", use_own_clock(rig)
    args = ["cloud", "--store", store, "--cache", rig.dir / "cache", "--retention-days", "7"]
    node = Node(args, rig.env, rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / "node.log")
    rig.servers.append(node)
    node.args[0], node.shares = os.environ["CELLSYNC_0_4_0_BIN"], False
    node.start()
    node.upsert("r", [SECRET], vectors(1)), node.delete("r", [SECRET])
    node.upsert("r", ["a"], vectors(1))
    rig.cli("backup", "--store", store, backup)
    while not floors(store):
        pass_half_a_day()
    pass_half_a_day(), pass_half_a_day(), close(node)
    node.args[0] = binary()
    node.start(), node.call("GET", "/v1/regions/r")
    pass_half_a_day(), pass_half_a_day(), close(node)
    assert not holders(store), "the record was never erased"

    if not CONTROL:
        floors(store)[-1].unlink()
    print(last_line(attempt(rig, "verify", "--store", store, "--repair-from", backup)[1]))
    print("the erased record is in", back := holders(store))
    return bool(back)


staged(main)
