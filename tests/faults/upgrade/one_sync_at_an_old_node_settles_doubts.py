"""A tablet that 0.3.0 had left without five live held captures is upgraded, and its first sync
reaches a node of 0.4.0: one that is not yet replaced, or was put back as the manual allows. The
tablet once took that node's 404 for "not held", and never asked again.

Right: it finds them once a node of this release answers, with no restart.
"""

import sys

from boots import close
from bucket import staged, vectors
from frozen import old_node, thaw
from rig import binary

PHOTOS = vectors(5, seed=1)
# It shares that script's archive.
sys.argv[0] = "rollback_before_a_tablets_upgrade_takes_its_held_captures.py"


def main(rig, _):
    thawed = thaw(rig, None)
    node, ids = old_node(rig, "0.4.0"), thawed.facts
    tablet = thawed.tablet(node)
    tablet.sync(30), close(node)
    node.args[0] = binary()
    node.start()
    assert tablet.sync(30)["complete"]
    found = sum(id_ in tablet.ids(photo) for id_, photo in zip(ids, PHOTOS, strict=True))
    print(f"the upgraded tablet finds {found} of its {len(ids)} live captures")
    return found != len(ids)


staged(main)
