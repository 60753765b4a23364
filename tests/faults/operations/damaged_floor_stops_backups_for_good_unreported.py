"""One flipped bit in a floor fails every later update of the backup, while `verify` says "sound".

Nodes now go on past a damaged floor, and so does `verify`. But an update refuses it, and says to
verify the store. Floors are never collected, so that doesn't end once later floors supersede it.
The node's clocks are stepped on by half a day at a time (libfaketime).

Right: the update succeeds, or `verify` names the damage. CONTROL=1 damages nothing.
"""

import os
import time
from pathlib import Path

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, _):
    library = os.environ.get("FAKETIME_LIB") or str(
        next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    )
    store, backup, clock = rig.dir / "live", rig.dir / "nightly", rig.dir / "clock"
    clock.write_text("+0\n")
    plain = rig.env
    rig.env = plain | {
        "LD_PRELOAD": library,
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
    }
    node = node_on(rig, store)
    rig.env = plain
    node.upsert("r", ["a"], vectors(1))
    rig.cli("backup", "--store", store, backup)
    steps, failed = iter(range(1, 100)), False
    for wanted in (1, 8):
        while len(floors := sorted(store.glob("published/r/editions/floors/*"))) < wanted:
            step = next(steps)
            (rig.dir / "next").write_text(f"+{step * 43200}\n")
            (rig.dir / "next").replace(clock)
            time.sleep(1.1)
            node.upsert("r", [f"b{step}"], vectors(1, seed=step))
        if wanted == 1 and not os.environ.get("CONTROL"):
            damaged = bytearray(floors[0].read_bytes())
            damaged[-1] ^= 1
            floors[0].write_bytes(damaged)
        updated, why = attempt(rig, "backup", "--store", store, backup)
        verified, said = attempt(rig, "verify", "--store", store)
        print(f"with {len(floors)} floors, the update exits {updated}: {last_line(why)}")
        print(f"  verify exits {verified}: {last_line(said)}")
        failed |= updated != 0 and verified == 0
    return failed


staged(main)
