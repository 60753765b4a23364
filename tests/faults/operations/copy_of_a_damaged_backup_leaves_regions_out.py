"""One flipped bit in a backup's control log makes step 2 of a restore leave a whole region out.

The damaged slot is the one that names the region. `backup`, which copies the backup to an empty
prefix, skips that region, and exits 0 with a warning about the one slot. The restore mends the slot
from the lost store, misses the region's log, and asks for --accept-loss. With that, the region is
empty, though both the backup and the lost store have all its records sound. Once the control log
has been collected, a bit in its checkpoint leaves out every region.

Right: the copy has the region, so the restore needs no --accept-loss, and keeps all the records.
CONTROL=1 makes the copy of the same damaged backup with a plain copy of its files.
"""

import os
import shutil

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, _):
    live, nightly, new = (rig.dir / name for name in ("live", "nightly", "live-2"))
    node = node_on(rig, live)
    rig.load("north", vectors(100))
    rig.load("southern-grid", vectors(100))
    rig.cli("enroll", "t", "--region", "north")
    rig.cli("backup", "--store", live, nightly)
    node.kill()

    slots = sorted((nightly / "control/slots").iterdir())
    slot = next(slot for slot in slots if b"southern-grid" in slot.read_bytes())
    data = bytearray(slot.read_bytes())
    data[len(data) // 2] ^= 1
    slot.write_bytes(data)

    if os.environ.get("CONTROL"):
        shutil.copytree(nightly, new)
    else:
        status, said = attempt(rig, "backup", "--store", nightly, new)
        copied = [folder.name for folder in (new / "regions").iterdir()]
        print(f"the copy exits {status}, with {copied}: {last_line(said)}")
    restore = ["restore", "--store", new, "--lost-store", live]
    status, said = attempt(rig, *restore)
    if status:
        print(f"the restore stops: {said}")
        rig.cli(*restore, "--accept-loss")
    count = node_on(rig, new).call("GET", "/v1/regions/southern-grid")["count"]
    print(f"the restored region has {count} of 100 records")
    return bool(status) or count != 100


staged(main)
