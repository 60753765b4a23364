"""A leaked admin key is revoked, and a backup is taken. While the nodes are replaced, the store
loses the control log's last slot, which has that revocation.

`verify --repair-from` prints `sound`, though the backup has the slot. The key works on a new node.

Right: the key is refused after a repair that exits with 0. With CONTROL=1 another slot follows the
lost one.
"""

import shutil

from boots import close
from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of
from steps import CONTROL


def main(rig, _):
    live, backup = rig.dir / "live", rig.dir / "backup"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    key = node.call("POST", "/v1/keys", {"role": "admin", "name": "leaked"})["key"]
    before = set(live.glob("control/slots/*"))
    rig.cli("keys", "revoke", "leaked")
    lost = set(live.glob("control/slots/*")) - before
    CONTROL and rig.cli("enroll", "t", "--region", "r")
    close(node), rig.cli("backup", "--store", live, backup)
    assert lost
    assert all((backup / slot.relative_to(live)).exists() for slot in lost)
    [slot.unlink() for slot in lost]

    code, said = attempt(rig, "verify", "--store", live, "--repair-from", backup)
    print(f"the repair exits with {code}: {last_line(said)}")
    if code:
        return 0
    shutil.rmtree(node.log.with_suffix("")), node.start()
    status = status_of(
        lambda: node.call("POST", "/v1/regions/r/changes", {"delete": ["a"]}, key=key)
    )
    print(f"after the loss of {len(lost)} slot, a delete with the revoked key gets {status}")
    return status == 200


staged(main)
