"""A tablet of 0.2.0 deletes one held capture, and corrects another. A snapshot from before is put
back, and its job promotes both.

After `restore --lost-store`, the deleted capture is back, and the confirmed correction has given
way to the old content.

Right: a promotion skips a capture that has been deleted or overwritten, so the tablet's own writes
hold.
"""

import shutil

from bucket import node_on, staged, vectors
from frozen import old_tablet, thaw

PHOTOS = dict(zip("xy", vectors(2, seed=1), strict=True))


def past(rig):
    node = node_on(rig, rig.dir / "live")
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    tablet = old_tablet(rig, node, "0.2.0")

    def capture(key, note):
        tablet.add([PHOTOS[key]], key=key, payload=note)
        tablet.sync()

    capture("x", "old"), capture("y", "old")
    node.kill()
    shutil.copytree(rig.dir / "live", rig.dir / "snapshot")
    node.start()
    tablet.call("POST", "/v1/delete", {"ids": ["t/x", "t/y"]})
    capture("y", "corrected")


def main(rig, _):
    thawed, live, snapshot = thaw(rig, past), rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, snapshot)
    node.upsert("r", ["a"], vectors(1, seed=2))
    assert len(node.call("POST", "/v1/regions/r/promote", {"ids": ["t/x", "t/y"]})["promoted"]) == 2
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    node.start()
    tablet = thawed.tablet(node)
    tablet.sync()
    found = {
        hit["id"]: hit["payload"] for hit in tablet.search(PHOTOS["x"])["hits"] if hit["id"] != "a"
    }
    print(f"after the restore the tablet finds {found}")
    return found != {"t/y": "corrected"}


staged(main)
