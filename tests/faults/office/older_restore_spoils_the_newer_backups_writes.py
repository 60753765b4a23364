"""The store is gone, and the older of two backups is restored with `--accept-loss`. A tablet sends
its captures again. Then the newer backup is restored, with the first restore as its `--lost-store`.
That succeeds, and lists nothing.

Between the backups the region was set to `hold`, one capture was promoted and patched, and a tablet
was moved out with `--drop-first`. The newer backup has all that. But now the patch is undone, the
other capture is shared though the region holds, and the moved tablet reads the region again. No
operator chose any of this in the first restore's time.

Right: what the restored backup has holds, unless something was decided later. A resent write undoes
none of the back office's.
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
    node.upsert("r", ["a"], vectors(1)), node.upsert("s", ["a"], vectors(1))
    tablet, other, moved = (rig.tablet(name, node.url) for name in ("t", "other", "moved"))
    rig.cli("backup", "--store", live, older)
    rig.cli("region", "r", "--captures", "hold")
    rig.cli("reassign", "moved", "--region", "s", "--drop-first")
    if os.environ.get("CONTROL"):
        rig.cli("backup", "--store", live, older)
    records = [
        {"key": key, "vector": photo, "payload": "as captured"}
        for key, photo in zip("xy", photos, strict=False)
    ]
    tablet.call("POST", "/v1/add", {"records": records})
    tablet.sync()
    node.call("POST", "/v1/regions/r/promote", {"ids": ["t/x"]})
    node.change("r", patch=[{"id": "t/x", "payload": "patched"}])
    rig.cli("backup", "--store", live, newer)
    node.kill()
    shutil.rmtree(live)

    for store, how in [(older, ["--accept-loss"]), (newer, ["--lost-store", older])]:
        node.kill()
        time.sleep(3)
        rig.cli("restore", "--store", store, *how)
        node.args[node.args.index("--store") + 1] = str(store)
        node.start()
        tablet.sync()
    other.sync()
    found = {
        hit["id"]: hit["payload"] for hit in other.search(photos[0])["hits"] if hit["id"] != "a"
    }
    regions = moved.sync()["regions"]
    print(f"another tablet finds {found}; the moved tablet has the regions {regions}")
    return found != {"t/x": "patched"} or regions != ["s"]


staged(main)
