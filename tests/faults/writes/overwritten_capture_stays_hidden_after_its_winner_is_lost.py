"""A region holds captures, and has no record yet. A second folder overwrites a tablet's capture of
`k`, so the tablet ends it. A restore with `--accept-loss` then loses the second folder's add.

The cloud has the first capture as held again, but its tablet never finds it (P2).

Right: the tablet finds it. With CONTROL=1 the region has one record.
"""

from boots import add, found
from bucket import staged, vectors
from steps import move_to
from twins import CONTROL, looked_up


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 32})
    token = rig.cli("enroll", "t", "--region", "r")
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    if CONTROL:
        node.upsert("r", ["a"], vectors(1))
    first, second = (rig.tablet_on(it, node.url, token, ["--manual-sync"]) for it in "ab")
    first.sync(60), second.sync(60)
    add(first, "k", "first"), first.sync(60)
    rig.cli("backup", "--store", rig.dir / "store", rig.dir / "copy")
    add(second, "k", "second"), second.sync(60), second.kill(), first.sync(60)

    node.kill(), rig.cli("restore", "--store", rig.dir / "copy", "--accept-loss")
    move_to(node, rig.dir / "copy")
    first.sync(60), first.restart(), first.sync(60)
    held = looked_up(node, "t/k")
    assert (held["state"], held["payload"]) == ("held", "first")
    print(f"the cloud holds the first capture, and its tablet finds {found(first)}")
    return found(first) != {"t/k": "first"}


staged(main)
