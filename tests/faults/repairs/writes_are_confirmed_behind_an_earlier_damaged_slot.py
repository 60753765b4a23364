"""One bit flips in a region's slot before the last, which has yet to be published. The only node
goes on confirming upserts, and is killed before it has published them.

After its restart none of those can be read, though their own slots are sound. Last night's backup
can't repair the store, as it lacks the damaged slot.

Right: the repair fails, and `restore --accept-loss` names the damaged slot. Every write in another
slot can then be read. With CONTROL=1 no bit flips, and no restore is needed.
"""

import time

from boots import close
from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of
from steps import CONTROL


def stage(rig, live, backup):
    """Returns the restarted node, the damaged slot, and the confirmed ids that other slots have."""
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("backup", "--store", live, backup)

    def upsert(id):
        return status_of(lambda: node.upsert("r", [id], vectors(1))) == 200

    before = [f"before-{n}" for n in range(4)]
    assert all(map(upsert, before))
    time.sleep(1)
    slot = sorted((live / "regions/r/slots").iterdir())[-2]
    data = bytearray(sound := slot.read_bytes())
    data[-40] ^= not CONTROL
    slot.write_bytes(data)

    confirmed = [id for id in ("after-0", "after-1", "after-2") if upsert(id)]
    node.restart()
    return node, slot, ["a", *(id for id in before if id.encode() not in sound), *confirmed]


def reads(node, ids):
    return {id: status_of(lambda: node.call("GET", f"/v1/regions/r/records/{id}")) for id in ids}


def main(rig, _):
    # The node publishes every 5 s, and the damage hides nothing if that comes before the flip.
    for turn in range(12):
        live, backup = rig.dir / f"live{turn}", rig.dir / f"backup{turn}"
        node, slot, ids = stage(rig, live, backup)
        if set(reads(node, ids).values()) != {200}:
            break
        if CONTROL:
            return False
        node.kill()
    else:
        raise RuntimeError("the slot was always published first")

    code, said = attempt(rig, "verify", "--store", live, "--repair-from", backup)
    print("a repair says:", last_line(said))
    close(node)
    status, said = attempt(rig, "restore", "--store", live, "--accept-loss")
    print(f"the restore exits with {status}: {said}")
    if CONTROL or code == 0 or status or f"slot {int(slot.name)}," not in said:
        return True
    node.start()
    print("the reads get", answers := reads(node, ids))
    return set(answers.values()) != {200}


staged(main)
