"""A region with very weak directions, whose codes release 0.5.0 made. Needs CELLSYNC_0_5_0_BIN."""

import os

import numpy as np
from boots import close
from bucket import attempt
from exact import CONTROL, load, recall, synced
from rig import Node, binary
from steps import move_to


class Upgraded:
    """A node of this release on that region's store, and a tablet that has the region."""

    def __init__(self, rig, dim=64, records=3000):
        random, self.rig, self.store = np.random.default_rng(1), rig, rig.dir / "live"
        turn = np.linalg.qr(random.normal(size=(dim, dim)))[0]
        strength = np.where(np.arange(dim) < 10, 1 / 300, 1)
        self.base = random.normal(size=(records, dim)) * strength @ turn
        self.queries = random.normal(size=(100, 10)) @ turn[:10]
        self.ids = [str(it) for it in range(records)]
        args = ["cloud", "--store", self.store, "--cache", rig.dir / "cache"]
        node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / "node.log")
        node.args[0], rig.env["CELLSYNC_URL"] = os.environ["CELLSYNC_0_5_0_BIN"], node.url
        rig.servers.append(node), node.start()
        node.call("PUT", "/v1/collection", {"dim": dim, "metric": "dot"})
        load(rig, self.base, [{"kind": "part"}] * records)
        self.node, self.tablet = node, synced(rig, node)
        close(node)
        node.args[0] = binary()
        node.start()
        assert self.measure("upgraded") < 0.9

    def measure(self, when, **more):
        received = self.tablet.sync()["received_bytes"]
        found = recall(self.tablet, "dot", self.base, self.ids, self.queries, **more)
        print(f"{when}: recall {found:.3f}, {received} bytes received so far")
        return found


def is_recoding_undone(rig, by_restore):
    """Whether recall is low again once the office has undone a patch that a `--recode` followed."""
    region, copy = Upgraded(rig), rig.dir / "copy"
    node = region.node

    def recode():
        rig.cli("region", "r", "--recode")
        assert region.measure("recoded") >= 0.95

    CONTROL and recode()
    rig.cli("backup", "--store", region.store, copy)
    good = node.call("GET", "/v1/regions/r")["version"]
    node.change("r", patch=[{"id": "0", "payload": "a mistake"}])
    CONTROL or recode()
    if by_restore:
        close(node), print(attempt(rig, "restore", "--store", copy, "--lost-store", region.store))
        move_to(node, copy)
    else:
        rig.cli("rollback", "--region", "r", good)
    found = region.measure("at the end")
    print("the status warns of", node.call("GET", "/v1/status")["warnings"])
    return found < 0.95
