"""A tablet is backed up between two deletes of one run of its app, and is then moved. The backup is
put back, and captures under the key of the second delete, of which it knows nothing.

It first sends its own delete to its new region. The reply shows no more of that run, as only the
old region has the second delete. So it takes the old region's log for its own, and checks nothing.

Right: the old region and the tablet list the conflict. With CONTROL=1 the tablet isn't moved.
"""

import shutil

from boots import close
from bucket import staged, vectors
from twins import CONTROL, capture, cloud_with_twins, listed


def main(rig, _):
    node, folder = cloud_with_twins(rig, "share")
    node.upsert("new", ["manual"], vectors(1))
    original = folder("original")
    original.call("POST", "/v1/delete", {"ids": ["t/j"]}), original.sync(60)
    shutil.copytree(rig.dir / "original", rig.dir / "backup")
    original.call("POST", "/v1/delete", {"ids": ["t/k"]}), original.sync(60), close(original)
    if not CONTROL:
        rig.cli("reassign", "t", "--region", "new")

    restored = folder("backup")
    capture(restored, "k", "blind")
    shown = [it["id"] for it in restored.sync(60)["conflicts"]]
    print(f"the old region lists {listed(node)}, and the tablet {shown}")
    return listed(node) != ["t/k"] or shown != ["t/k"]


staged(main)
