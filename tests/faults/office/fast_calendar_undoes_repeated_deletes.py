"""After `restore --accept-loss`, a tablet whose calendar is two hours fast undoes the back office's
repeated writes.

A wrong time zone is enough. The tablet sends two captures, and the back office deletes one and
corrects the other. The store is lost. The operator restores, and repeats both writes before any
tablet is let in. They get the time of the restore, which is lower than that of the captures. So the
resent captures undo both, in silence, on every tablet. Needs faketime.

Right: a confirmed delete or upsert beats a capture that is merely sent again. The manual excepts
only tablets of 0.2.0.
"""

import os

from boots import faketime_library
from bucket import node_on, staged, vectors


def main(rig, _):
    live, new, photos = rig.dir / "live", rig.dir / "live-2", vectors(2, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    fast, other = rig.tablet("fast", node.url), rig.tablet("other", node.url)
    rig.cli("backup", "--store", live, new)
    library = faketime_library()
    offset = "+0" if os.environ.get("CONTROL") else "+2h"
    fast.env |= {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    fast.restart()
    fast.kill = lambda: (
        fast.process.terminate(),
        fast.process.wait(),
    )  # so that faketime tidies up
    records = [
        {"key": key, "vector": photo, "payload": "as captured"}
        for key, photo in zip("xy", photos, strict=False)
    ]
    fast.call("POST", "/v1/add", {"records": records})
    fast.sync()

    def review():
        node.change(
            "r",
            delete=["fast/x"],
            upsert=[{"id": "fast/y", "vector": photos[1], "payload": "corrected"}],
        )

    def view(tablet):
        tablet.sync()
        return {
            hit["id"]: hit["payload"]
            for hit in tablet.search(photos[0])["hits"]
            if hit["id"] != "a"
        }

    review()
    right = {"fast/y": "corrected"}
    assert view(fast) == right
    node.kill()
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    review()
    assert view(other) == right
    views = [view(fast), view(other)]
    print(f"the two tablets find {views}; right is {right}")
    return views != [right, right]


staged(main)
