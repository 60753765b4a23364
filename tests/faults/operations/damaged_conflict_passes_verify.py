"""One bit flips in an object under `regions/r/conflicts/`, so the region's whole list gets 500.
`verify` once didn't read that folder. It said `sound`, and `--repair-from` took nothing.

Right: `verify` fails, and a repair brings the list back.
"""

from boots import add
from bucket import attempt, staged, vectors
from rig import status_of


def main(rig, _):
    node, store, backup = rig.node(), rig.dir / "store", rig.dir / "backup"
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    lost, spare = (rig.tablet_on(it, node.url, token, ["--manual-sync"]) for it in ("t", "spare"))
    add(lost, "k", "old"), add(spare, "k", "new"), spare.sync(30), lost.sync(30)
    rig.cli("backup", "--store", store, backup)
    path = next(store.glob("regions/r/conflicts/*"))
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.unlink(), path.write_bytes(data)
    verified = attempt(rig, "verify", "--store", store)
    attempt(rig, "verify", "--store", store, "--repair-from", backup)
    listed = status_of(lambda: node.call("GET", "/v1/regions/r/conflicts"))
    print(f"verify: {verified}; after a repair the list gets {listed}")
    return verified[0] == 0 or listed != 200


staged(main)
