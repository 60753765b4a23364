"""After the backup, a region is set to hold. It logs a tablet's capture, and the store is lost
before the tablet has had any reply. The backup is restored with `--accept-loss`, and the operator,
who has no record of that setting, doesn't repeat it.

The capture that the cloud had held goes to another tablet, unreviewed.

Right: the other tablet doesn't find it. With CONTROL=1 the tablet gets its reply.
"""

from boots import add, close, found
from bucket import node_on, staged, vectors
from link import Link
from rig import status_of
from steps import CONTROL, move_to


def main(rig, _):
    node, copy = node_on(rig, rig.dir / "live"), rig.dir / "copy"
    node.upsert("r", ["a"], vectors(1))
    link = Link(node.port)
    tablet, other = rig.tablet("t", link.url), rig.tablet("u", node.url)
    add(tablet, "earlier", "shared"), tablet.sync(60)
    rig.cli("backup", "--store", rig.dir / "live", copy)
    rig.cli("region", "r", "--captures", "hold")

    link.lost_replies = 0 if CONTROL else 1
    add(tablet, "k", "unreviewed"), status_of(lambda: tablet.sync(3))
    assert (
        node.call("POST", "/v1/regions/r/captures/lookup", {"ids": ["t/k"]})["ids"][0]["state"]
        == "held"
    )
    close(node), rig.cli("restore", "--store", copy, "--accept-loss"), move_to(node, copy)
    link.lost_replies = 0
    tablet.sync(60), other.sync(60)
    print(f"another tablet finds {found(other)}")
    return "t/k" in found(other)


staged(main)
