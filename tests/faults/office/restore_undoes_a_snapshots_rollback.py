"""The back office deletes records by mistake. A snapshot is put back, and there the region is
rolled back to a good version.

`restore --lost-store` then logs the lost delete after that rollback. So the records go, and the
rollback isn't listed as kept. The same delete and rollback in one store bring the records back.

Right: "writes that a snapshot took before its restore follow all of the lost history", so the
rollback undoes the lost delete.
"""

import os
import shutil

from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    live, snapshot = rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, live)
    node.upsert("r", list("abc"), vectors(3))
    good = node.call("GET", "/v1/regions/r")["version"]
    node.delete("r", ["a"])
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    node.delete("r", ["b"])
    if os.environ.get("CONTROL"):
        rig.cli("rollback", "--region", "r", good)
    node.kill()
    shutil.rmtree(rig.dir / "node0")
    node.args[node.args.index(str(live))] = str(snapshot)
    node.start()
    rig.cli("rollback", "--region", "r", good)
    assert node.call("GET", "/v1/regions/r")["count"] == 3
    node.kill()
    code, said = attempt(rig, "restore", "--store", snapshot, "--lost-store", live)
    if code:
        assert "roll" in said, said
        return print("the restore stops, and names the rollback")
    node.start()
    count = node.call("GET", "/v1/regions/r")["count"]
    print(f"after the restore the region has {count} of the good version's 3 records")
    return count != 3


staged(main)
