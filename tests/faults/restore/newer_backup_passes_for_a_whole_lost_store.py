"""A lost store that is plainly not whole gives a restore with no loss noted, and no floor of times.

The live store is gone. The operator has two backups, restores the older, and names the newer as
--lost-store, with --accept-loss as restores.md asks. The newer one is marked `unrestored-backup`,
so it is known to lack the latest writes. The restore takes it for whole all the same, and sets no
floor of timestamps. The operator repeats a lost delete and a lost correction before letting tablets
in. The tablet then sends its two captures again, and they undo both. With --accept-loss alone, both
hold.

Right: "a capture that is sent again undoes no later write", or the restore is refused.
"""

import os
import shutil

from bucket import attempt, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, monday, tuesday = (rig.dir / name for name in ("live", "monday", "tuesday"))
    node = node_on(rig, live)
    node.upsert("r", ["a", "b"], vectors(2))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, monday)
    node.delete("r", ["a"])
    rig.cli("backup", "--store", live, tuesday)
    photos = vectors(2, seed=1)
    records = [
        {"key": key, "vector": photo, "payload": "as captured"}
        for key, photo in zip("xy", photos, strict=False)
    ]
    tablet.call("POST", "/v1/add", {"records": records})
    tablet.sync()

    def review():
        node.change(
            "r", delete=["t/x"], upsert=[{"id": "t/y", "vector": photos[1], "payload": "corrected"}]
        )

    review()
    node.kill()
    shutil.rmtree(live)
    restore = ["restore", "--store", monday, "--accept-loss"]
    if os.environ.get("CONTROL") or attempt(rig, *restore, "--lost-store", tuesday)[0]:
        rig.cli(*restore)
    node.args[node.args.index(str(live))] = str(monday)
    node.start()
    review()
    tablet.sync(), tablet.sync()
    deleted = status_of(lambda: node.call("GET", "/v1/regions/r/records/t%2Fx"))
    payload = node.call("GET", "/v1/regions/r/records/t%2Fy")["payload"]
    print(f"a read of the deleted capture gets {deleted}, and the corrected one is {payload!r}")
    return deleted != 404 or payload != "corrected"


staged(main)
