"""An update that fails erases whole regions from the last finished backup.

`verify` finds a slot of the backup's control log damaged, so the operator removes it there, as
restores.md says. The next update reads the backup's control log only up to that gap, and so notes
no end for the regions that were named after it. All their objects now count as the update's own.
The update copies the slot again, and then fails on a damaged new object in the store. It says that
"the last backup stays as it was", and deletes every object of those regions from the backup.

Right: "the last finished backup stays usable", and a failed update removes nothing that it had.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors


def flip(path):
    data = bytearray(path.read_bytes())
    data[20] ^= 1
    path.write_bytes(data)


def main(rig, _):
    live, nightly = rig.dir / "live", rig.dir / "nightly"
    node = node_on(rig, live)
    ids = [f"doc{at}" for at in range(200)]
    node.upsert("north", ids, vectors(200))
    rig.cli("enroll", "t", "--region", "north")
    slot = max(live.glob("control/slots/*")).relative_to(live)
    for region in ("south", "east", "west"):
        node.upsert(region, ids, vectors(200))
        node.call("GET", f"/v1/regions/{region}/records/doc0")
    rig.cli("backup", "--store", live, nightly)

    def objects():
        return {
            path
            for folder in ("regions", "published")
            for path in (nightly / folder).rglob("*")
            if path.is_file()
        }

    if not os.environ.get("CONTROL"):
        flip(nightly / slot)
        code, said = attempt(rig, "verify", "--store", nightly)
        assert code, said
        assert str(slot) in said, said
        (nightly / slot).unlink()
    before = objects()

    node.upsert("north", ["new"], vectors(1, seed=1))
    node.kill()
    flip(max(live.glob("regions/north/slots/*")))
    code, said = attempt(rig, "backup", "--store", live, nightly)
    print(f"the update exits {code}: {last_line(said)}")
    gone = before - objects()
    regions = sorted({path.relative_to(nightly).parts[1] for path in gone})
    print(f"the backup has lost {len(gone)} of its {len(before)} objects of regions, in {regions}")
    return bool(gone)


staged(main)
