"""An update copies a damaged blob into a sound backup, and exits 0.

The blob belongs to a version that has been superseded since the last backup, and an update reads
back only each region's newest. The backup then fails `verify`, and its restore needs --accept-loss.

Right: `backup` "reads back what it has copied", so the update fails and the backup stays sound.
CONTROL=1 leaves the damage out.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, _):
    live, nightly = rig.dir / "live", rig.dir / "nightly"
    node, blobs = node_on(rig, live), live / "published/r/blobs"

    def publish(seed):
        node.upsert("r", [str(row) for row in range(20)], vectors(20, seed=seed))
        node.call("GET", "/v1/regions/r")

    publish(0)
    rig.cli("backup", "--store", live, nightly)
    old = set(blobs.iterdir())
    publish(1)
    superseded = set(blobs.iterdir()) - old
    for seed in range(2, 30):
        publish(seed)
    node.kill()
    if not os.environ.get("CONTROL"):
        blob = max(superseded, key=lambda path: path.stat().st_size)
        data = bytearray(blob.read_bytes())
        data[len(data) // 2] ^= 1
        blob.write_bytes(data)

    status, said = attempt(rig, "backup", "--store", live, nightly)
    print(f"the update exits {status}: {last_line(said)}")
    faults, said = attempt(rig, "verify", "--store", nightly)
    print(f"verify exits {faults}: {said}")
    attempt(rig, "backup", "--store", nightly, rig.dir / "live-2")
    status, said = attempt(rig, "restore", "--store", rig.dir / "live-2", "--lost-store", live)
    print(f"restore exits {status}: {last_line(said)}")
    return bool(faults or status)


staged(main)
