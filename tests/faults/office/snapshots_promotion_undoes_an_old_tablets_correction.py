"""A tablet of 0.2.0 deletes one held capture, and corrects another. A snapshot from before is put
back, and its job promotes both.

After `restore --lost-store`, the deleted capture is back, and the confirmed correction has given
way to the old content.

Right: a promotion skips a capture that has been deleted or overwritten, so the tablet's own writes
hold.
"""

import os
import shutil

from bucket import node_on, staged, vectors


def main(rig, _):
    live, snapshot, photos = (
        rig.dir / "live",
        rig.dir / "snapshot",
        dict(zip("xy", vectors(2, seed=1), strict=False)),
    )
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    tablet.kill(), shutil.rmtree(rig.dir / "t")
    tablet.args[0] = os.environ["CELLSYNC_0_2_0_BIN"]
    tablet.start()

    def add(key, note):
        tablet.call(
            "POST", "/v1/add", {"records": [{"key": key, "vector": photos[key], "payload": note}]}
        )
        tablet.sync()

    add("x", "old"), add("y", "old")
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    tablet.call("POST", "/v1/delete", {"ids": ["t/x", "t/y"]})
    add("y", "corrected")

    node.kill()
    shutil.rmtree(rig.dir / "node0")
    node.args[node.args.index(str(live))] = str(snapshot)
    node.start()
    node.upsert("r", ["a"], vectors(1, seed=2))
    if not os.environ.get("CONTROL"):
        assert (
            len(node.call("POST", "/v1/regions/r/promote", {"ids": ["t/x", "t/y"]})["promoted"])
            == 2
        )
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    node.start()
    tablet.sync()
    found = {
        hit["id"]: hit["payload"] for hit in tablet.search(photos["x"])["hits"] if hit["id"] != "a"
    }
    print(f"after the restore the tablet finds {found}")
    return found != {"t/y": "corrected"}


staged(main)
