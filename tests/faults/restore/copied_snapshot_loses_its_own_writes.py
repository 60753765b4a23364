"""A snapshot that has taken writes loses them if it is restored by the manual's steps.

A snapshot is put back in place, and serves for a while on new machines. It confirms a delete, a
correction, a reassignment and a setting. Then the operator follows "To go back to a backup or a
snapshot": copies it to an empty prefix with `backup` (step 2), and restores the copy with
--lost-store (step 3). Step 2 marks the copy as one that has taken no write, so the restore counts
the snapshot's writes as older than the lost ones. It exits 0 and lists nothing, and those writes
are undone. Without step 2 they all hold.

Right: "Writes that a snapshot took before its restore follow all of the lost history", or the
restore says what it would undo, and stops.
"""

import os
import shutil

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, snapshot, lost, new = (rig.dir / name for name in ("live", "snapshot", "lost", "live-2"))
    node = node_on(rig, live)
    for region in ("r", "coast"):
        node.upsert(region, ["a"], vectors(1))
    rig.cli("collection", "--captures", "share")
    rig.cli("enroll", "mover", "--region", "r")
    tablet = rig.tablet("t", node.url)
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    photos = vectors(2, seed=1)
    tablet.call(
        "POST",
        "/v1/add",
        {
            "records": [
                {"key": key, "vector": photo, "payload": "as captured"}
                for key, photo in zip("xy", photos, strict=False)
            ]
        },
    )
    tablet.sync()
    node.kill(), tablet.kill()
    live.rename(lost), snapshot.rename(live)

    node = node_on(rig, live)
    node.change(
        "r", delete=["t/x"], upsert=[{"id": "t/y", "vector": photos[1], "payload": "corrected"}]
    )
    rig.cli("reassign", "mover", "--region", "coast")
    rig.cli("collection", "--captures", "hold")
    node.kill()

    if os.environ.get("CONTROL"):
        new = live
    else:
        rig.cli("backup", "--store", live, new)
    code, said = attempt(rig, "restore", "--store", new, "--lost-store", lost)
    if code:
        print(f"the restore stopped: {last_line(said)}")
        return 0
    node = node_on(rig, new)
    node.upsert("later", ["a"], vectors(1))
    undone = {
        "the delete": status_of(lambda: node.call("GET", "/v1/regions/r/records/t%2Fx")) != 404,
        "the correction": node.call("GET", "/v1/regions/r/records/t%2Fy")["payload"] != "corrected",
        "the reassignment": node.call("GET", "/v1/devices/mover")["regions"] != ["coast"],
        "the setting": node.call("GET", "/v1/regions/later")["captures"] != "hold",
    }
    seen = [what for what, is_so in undone.items() if is_so]
    print(
        f"the restore exits 0 with {said.count('warning:')} warnings and {said.count('kept as')} "
        f"kept, and has undone: {seen}"
    )
    return bool(seen)


staged(main)
