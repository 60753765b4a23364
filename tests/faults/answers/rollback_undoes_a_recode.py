"""Release 0.5.0 imports a region with very weak directions. After the upgrade the office makes one
mistaken patch, and the operator runs `cellsync region r --recode`, which mends the recall. The
office then rolls its mistake back.

The rollback puts all the coarse codes back. Tablets download the region again, their recall falls
to what it was, and the status says nothing.

Right: recall@10 stays at least 0.95. With CONTROL=1 the mistake comes after the recoding. With
RESTORE=1, a restore of a backup from before the recoding takes the rollback's place. OLD_BIN is the
command of 0.5.0.
"""

import os

import numpy as np
from boots import close
from bucket import attempt, staged
from exact import CONTROL, load, recall, synced
from rig import Node, binary
from steps import move_to

OLD = os.environ.get("OLD_BIN", "/work/scratch/base/target/release/cellsync")
DIM, RECORDS = 64, 3000


def main(rig, _):
    random, live, copy = np.random.default_rng(1), rig.dir / "live", rig.dir / "copy"
    turn = np.linalg.qr(random.normal(size=(DIM, DIM)))[0]
    base = random.normal(size=(RECORDS, DIM)) * np.where(np.arange(DIM) < 10, 1 / 300, 1) @ turn
    queries, ids = random.normal(size=(100, 10)) @ turn[:10], [str(it) for it in range(RECORDS)]
    args = ["cloud", "--store", live, "--cache", rig.dir / "cache"]
    node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / "node.log")
    node.args[0], rig.env["CELLSYNC_URL"] = OLD, node.url
    rig.servers.append(node), node.start()
    node.call("PUT", "/v1/collection", {"dim": DIM, "metric": "dot"})
    load(rig, base, [{}] * RECORDS)
    tablet = synced(rig, node)
    close(node)
    node.args[0] = binary()
    node.start()

    def measure(when):
        received = tablet.sync()["received_bytes"]
        found = recall(tablet, "dot", base, ids, queries)
        print(f"{when}: recall {found:.3f}, {received} bytes received so far")
        return found

    def recode():
        rig.cli("region", "r", "--recode")
        assert measure("recoded") >= 0.95

    measure("upgraded"), CONTROL and recode()
    rig.cli("backup", "--store", live, copy)
    good = node.call("GET", "/v1/regions/r")["version"]
    node.change("r", patch=[{"id": "0", "payload": "a mistake"}])
    CONTROL or recode()
    if os.environ.get("RESTORE"):
        close(node), print(attempt(rig, "restore", "--store", copy, "--lost-store", live))
        move_to(node, copy)
    else:
        rig.cli("rollback", "--region", "r", good)
    found = measure("at the end")
    print("the status warns of", node.call("GET", "/v1/status")["warnings"])
    return found < 0.95


staged(main)
