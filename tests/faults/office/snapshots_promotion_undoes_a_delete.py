"""The back office deletes a held capture, and its tablet applies that. A snapshot from before is
put back in place.

Before anyone notices, the promotion job runs on the snapshot, and promotes that capture. `restore
--lost-store` then takes the promotion for a new write of the id, and drops the lost delete. The
deleted capture reaches every tablet, its own included. If the tablet has made the delete instead,
it holds.

Right: a snapshot's writes follow all of the lost history, and a promotion skips a deleted capture.
So it stays deleted.
"""

import os
import shutil

from bucket import node_on, staged, vectors


def main(rig, _):
    live, snapshot, photo = rig.dir / "live", rig.dir / "snapshot", vectors(1, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    tablet, other = rig.tablet("t", node.url), rig.tablet("other", node.url)
    ids = tablet.add(photo)
    tablet.sync()
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    if os.environ.get("CONTROL"):
        tablet.call("POST", "/v1/delete", {"ids": ids})
    else:
        node.delete("r", ids)
    tablet.sync()
    assert tablet.ids(photo[0]) == ["a"]

    node.kill()
    shutil.rmtree(rig.dir / "node0")
    node.args[node.args.index(str(live))] = str(snapshot)
    node.start()
    page = node.call("GET", "/v1/regions/r/captures")
    node.call(
        "POST",
        "/v1/regions/r/promote",
        {"ids": [it["id"] for it in page["captures"]], "cursor": page["next"]},
    )
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    node.start()
    tablet.sync(), other.sync()
    found = [ids[0] in it.ids(photo[0]) for it in (tablet, other)]
    print(f"after the restore, its own tablet and another find the deleted capture: {found}")
    return any(found)


staged(main)
