"""After a backup, the office upserts one of a tablet's ids and deletes it. The tablet hears of both
and captures that key. The store is lost, and the operator repeats the delete, as the manual says.

The delete beats the resent capture. That is the id's only add, so it is not even listed.

Right: the capture stays, or is listed. With CONTROL=1 the delete is not repeated.
"""

from boots import add, close, found
from bucket import node_on, staged, vectors
from steps import CONTROL, move_to


def main(rig, _):
    live, copy = rig.dir / "live", rig.dir / "copy"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, copy)
    node.upsert("r", ["t/k"], vectors(1, seed=1)), node.delete("r", ["t/k"]), tablet.sync(60)
    add(tablet, "k", "captured later"), tablet.sync(60)
    assert found(node, "/v1/regions/r/search") == {"t/k": "captured later"}

    close(node), rig.cli("restore", "--store", copy, "--accept-loss"), move_to(node, copy)
    CONTROL or node.delete("r", ["t/k"])
    tablet.sync(60)
    in_cloud, listed = found(node, "/v1/regions/r/search"), rig.cli("conflicts", "--region", "r")
    print(f"the cloud has {in_cloud}, and lists {listed!r}")
    return "t/k" not in in_cloud and "t/k" not in listed


staged(main)
