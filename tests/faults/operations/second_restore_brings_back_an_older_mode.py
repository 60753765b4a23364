"""A second restore takes a region's mode from the backup, over the lost store's later `hold`.

A snapshot is taken, region r is set to `share`, and a backup is made. The snapshot is put back,
takes one upsert, and is restored with the old store. The operator then sets r to `hold`, with
another `keep_captures`. Later the backup is restored with this store as the lost one. That exits 0
with no warning, but r shares again.

Right: `restore --lost-store` carries over "every delete, rollback and setting" (restores.md).
"""

import os
import shutil
import time

from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    live, snapshot, nightly, new = (
        rig.dir / name for name in ("live", "snapshot", "nightly", "live-3")
    )
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tokens = {name: rig.cli("enroll", name, "--region", "r") for name in "tu"}
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    rig.cli("region", "r", "--captures", "share", "--keep-captures", 10)
    rig.cli("backup", "--store", live, nightly)
    node.kill()

    node = node_on(rig, snapshot)
    if not os.environ.get("CONTROL"):
        node.upsert("r", ["b"], vectors(1, seed=1))
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    node.start()
    rig.cli("region", "r", "--captures", "hold", "--keep-captures", 5000)
    node.kill()
    time.sleep(3)

    rig.cli("backup", "--store", nightly, new)
    code, said = attempt(rig, "restore", "--store", new, "--lost-store", snapshot)
    assert code == 0, said
    node = node_on(rig, new)
    t, u = (rig.tablet_on(name, node.url, tokens[name], ["--manual-sync"]) for name in "tu")
    [capture] = t.add(vectors(1, seed=2))
    t.sync(30)
    u.sync(30)
    region, is_shared = node.call("GET", "/v1/regions/r"), capture in u.ids(vectors(1, seed=2)[0])
    print(
        f"{region}; the other tablet finds the capture: {is_shared}; the restore warned: "
        f"{'warning' in said}"
    )
    return is_shared or (region["captures"], region["keep_captures"]) != ("hold", 5000)


staged(main)
