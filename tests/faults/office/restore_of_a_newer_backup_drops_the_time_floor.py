"""The store is gone, and the operator restores the older of two backups with `--accept-loss`. Then
the newer one turns up, and is restored with the first restore as its `--lost-store`. That succeeds,
with no warning.

The first restore had set a floor under the back office's timestamps, so that resent captures lose.
The second forgets it. So a delete and an upsert that are confirmed afterwards are undone, in
silence, when a tablet comes online and sends its captures again.

Right: the floor never falls, and a resent write undoes none of the back office's.
"""

import os
import shutil
import time

from bucket import node_on, staged, vectors


def main(rig, _):
    live, older, newer, photos = (
        rig.dir / "live",
        rig.dir / "older",
        rig.dir / "newer",
        vectors(2, seed=1),
    )
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet, other = rig.tablet("t", node.url), rig.tablet("other", node.url)
    rig.cli("backup", "--store", live, older)
    if not os.environ.get("CONTROL"):
        rig.cli("enroll", "spare", "--region", "r")  # any entry in the control log
    rig.cli("backup", "--store", live, newer)
    records = [
        {"key": key, "vector": photo, "payload": "as captured"}
        for key, photo in zip("xy", photos, strict=False)
    ]
    tablet.call("POST", "/v1/add", {"records": records})
    tablet.sync()
    node.kill()
    shutil.rmtree(live)

    rig.cli("restore", "--store", older, "--accept-loss")
    time.sleep(3)
    rig.cli("restore", "--store", newer, "--lost-store", older)
    node.args[node.args.index(str(live))] = str(newer)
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
    views = [view(tablet), view(other)]
    print(f"the two tablets find {views}; right is {right}")
    return views != [right, right]


staged(main)
