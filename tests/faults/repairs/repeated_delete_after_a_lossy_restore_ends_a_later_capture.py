"""The office deletes a tablet's capture. The tablet hears of that, captures the key anew, and the
cloud confirms it. The store is lost, and the operator follows "Restore without the old store".

Step 6 has the delete repeated before the tablets are let in. It then beats the resent capture,
though that was made after the delete, and the tablet drops it.

Right: the capture stays, or is listed in step 9. With CONTROL=1 the delete is not repeated.
"""

from boots import add, close, found
from bucket import node_on, staged, vectors
from steps import CONTROL, move_to


def main(rig, _):
    live, copy = rig.dir / "live", rig.dir / "copy"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", "blurred"), tablet.sync(60)
    rig.cli("backup", "--store", live, copy)
    node.delete("r", ["t/k"]), tablet.sync(60)
    add(tablet, "k", "captured anew"), tablet.sync(60)
    right = {"t/k": "captured anew"}
    assert found(node, "/v1/regions/r/search") == right

    close(node), rig.cli("restore", "--store", copy, "--accept-loss"), move_to(node, copy)
    CONTROL or node.delete("r", ["t/k"])
    status, listed = tablet.sync(60), rig.cli("conflicts", "--region", "r")
    in_cloud = found(node, "/v1/regions/r/search")
    print(
        f"the cloud has {in_cloud} and lists {listed!r}; the tablet finds {found(tablet)}, with "
        f"{status['overruled_writes']} overruled writes"
    )
    return not in_cloud == found(tablet) == right and "t/k" not in listed


staged(main)
