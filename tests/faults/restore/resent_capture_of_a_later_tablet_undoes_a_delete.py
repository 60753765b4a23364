"""After `restore --accept-loss`, a tablet that is enrolled again undoes the deletes that were
repeated.

A tablet is enrolled after the backup, and sends two captures. The back office deletes one and
corrects the other. The store is lost. The operator follows restores.md, in its order: restores
with --accept-loss, repeats the later writes "before you let tablets in", and enrols the later
tablet again. But the cloud gives the history's floor of timestamps only to ids whose tablet is
enrolled at that moment. So both confirmed writes get the lowest time, and the tablet's resent
captures undo them, in silence, in the cloud and on every tablet. All calendars are right, and all
programs are of this release.

Right: "a capture that is sent again undoes no later write" (journal/grafting-a-lost-store.md), and
a tablet that has applied a delete never returns that record again.
"""

import os
import shutil

from bucket import node_on, staged, vectors


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    other = rig.tablet("other", node.url)
    rig.cli("backup", "--store", live, new)
    later, photos = rig.tablet("later", node.url), vectors(2, seed=1)
    records = [
        {"key": key, "vector": photo, "payload": "as captured"}
        for key, photo in zip("xy", photos, strict=False)
    ]
    later.call("POST", "/v1/add", {"records": records})
    later.sync()

    def review():
        node.change(
            "r",
            delete=["later/x"],
            upsert=[{"id": "later/y", "vector": photos[1], "payload": "corrected"}],
        )

    def view(tablet):
        tablet.sync()
        return {
            hit["id"]: hit["payload"]
            for hit in tablet.search(photos[0])["hits"]
            if hit["id"] != "a"
        }

    review()
    right = {"later/y": "corrected"}
    assert view(later) == right
    node.kill(), later.kill()
    shutil.rmtree(live)

    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    token = rig.cli("enroll", "later", "--region", "r") if os.environ.get("CONTROL") else None
    review()
    assert view(other) == right
    later = rig.tablet_on(
        "later", node.url, token or rig.cli("enroll", "later", "--region", "r"), ["--manual-sync"]
    )
    views = [view(later), view(other)]
    print(f"the two tablets find {views}; right is {right}")
    return views != [right, right]


staged(main)
