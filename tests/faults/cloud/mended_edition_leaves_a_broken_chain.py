"""Copying a damaged edition back from the backup no longer mends the store.

The newest edition gets one flipped bit, and a tablet uploads before the operator has copied it
back. The next edition then follows a stand-in, which has no digest. With the sound edition back,
`verify` finds "a slot from another history", and an earlier node can't read the region. The next
update exits 0 and takes that into the backup, whose restore then asks for --accept-loss. No object
is damaged, so there is none that could be copied.

Right: "a sound copy can be put back at any time". CONTROL=1 copies it back before the upload. It
needs CELLSYNC_0_4_0_BIN.
"""

import os
import shutil

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    store, backup = rig.dir / "live", rig.dir / "nightly"
    node = node_on(rig, store)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.sync(30)
    node.upsert("r", ["b"], vectors(1, seed=1))
    tablet.sync(30)
    node.kill()
    rig.cli("backup", "--store", store, backup)
    newest = max((store / "published/r/editions/slots").iterdir())
    damaged = bytearray(newest.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    newest.write_bytes(damaged)
    if os.environ.get("CONTROL"):
        shutil.copy(backup / newest.relative_to(store), newest)
    node.start()
    tablet.add(vectors(1, seed=2))
    status_of(lambda: tablet.sync(5))
    node.kill()
    shutil.copy(backup / newest.relative_to(store), newest)

    failed = False
    for command in (
        ["verify", "--store", store],
        ["backup", "--store", store, backup],
        ["restore", "--store", backup, "--lost-store", store],
    ):
        code, said = attempt(rig, *command)
        print(f"{command[0]} exits {code}: {last_line(said.partition('error: faults')[0])}")
        failed |= code != 0
    node.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]
    node.start()
    status = status_of(lambda: node.call("GET", "/v1/regions/r/records/a"))
    print(f"a read on a node of 0.4.0 gets {status}")
    return failed or status != 200


staged(main)
