"""One bit flips in a region's slot before the last, which has yet to be published. The only node
goes on confirming upserts, and is killed before it has published them.

After its restart none of those can be read, though their own slots are sound. Last night's backup
can't repair the store, as it lacks the damaged slot.

Right: a write that was confirmed after the damage can be read after a restart, or it was refused.
With CONTROL=1 no bit flips.
"""

import time

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of
from steps import CONTROL


def main(rig, _):
    live, backup = rig.dir / "live", rig.dir / "backup"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("backup", "--store", live, backup)

    def upsert(id):
        return status_of(lambda: node.upsert("r", [id], vectors(1))) == 200

    assert all(upsert(f"before-{n}") for n in range(4))
    time.sleep(1)
    slot = sorted((live / "regions/r/slots").iterdir())[-2]
    data = bytearray(slot.read_bytes())
    data[-40] ^= not CONTROL
    slot.write_bytes(data)

    confirmed = [id for id in ("after-0", "after-1", "after-2") if upsert(id)]
    node.restart()
    print(
        "a repair says:",
        last_line(attempt(rig, "verify", "--store", live, "--repair-from", backup)[1]),
    )
    reads = [status_of(lambda: node.call("GET", f"/v1/regions/r/records/{id}")) for id in confirmed]
    print(
        f"{len(confirmed)} upserts were confirmed after the flip, and their reads after a restart "
        f"get {reads}"
    )
    return any(status != 200 for status in reads)


staged(main)
