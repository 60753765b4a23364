"""A snapshot is put back in place, so the later store is gone. Before anyone notices, the back
office deletes one capture of the lost time and corrects another. The cloud confirms both, and a
tablet applies them.

The captures' own tablet then closes the cloud, and the operator runs `restore --accept-loss`, as
the error says. No delete or upsert was lost, so there is none to repeat. But those two writes keep
their low timestamps, and the resent captures undo both, in silence. With `--lost-store` both would
hold. All calendars are right.

Right: a resent write undoes none of the back office's, and a tablet that has applied a delete never
returns that record again.
"""

import os
import shutil

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, snapshot, lost, photos = (
        rig.dir / "live",
        rig.dir / "snapshot",
        rig.dir / "lost",
        vectors(2, seed=1),
    )
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet, other = rig.tablet("t", node.url), rig.tablet("other", node.url)
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    records = [
        {"key": key, "vector": photo, "payload": "as captured"}
        for key, photo in zip("xy", photos, strict=False)
    ]
    tablet.call("POST", "/v1/add", {"records": records})
    tablet.sync()
    node.kill()
    live.rename(lost), snapshot.rename(live), shutil.rmtree(rig.dir / "node0")
    node.start()

    def view(tablet):
        tablet.sync()
        return {
            hit["id"]: hit["payload"]
            for hit in tablet.search(photos[0])["hits"]
            if hit["id"] != "a"
        }

    node.change(
        "r", delete=["t/x"], upsert=[{"id": "t/y", "vector": photos[1], "payload": "corrected"}]
    )
    right = {"t/y": "corrected"}
    assert view(other) == right
    assert status_of(lambda: tablet.sync(5)) != 200
    node.kill()
    rig.cli(
        "restore",
        "--store",
        live,
        *(["--lost-store", lost] if os.environ.get("CONTROL") else ["--accept-loss"]),
    )
    node.start()
    assert view(other) == right
    views = [view(tablet), view(other)]
    print(f"the two tablets find {views}; right is {right}")
    return views != [right, right]


staged(main)
