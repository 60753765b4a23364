"""A restore overwrites the backup's sound blob with the lost store's damaged one.

The live store has a damaged blob of originals in region c, which is why it is being replaced. The
backup has that blob sound, but has a damaged one in each of a and b. The restore swaps all blobs
that differ at once, and keeps the swap if `verify` then counts fewer faults. So it mends a and b,
spoils c, and exits 0 with no warning. The restored cloud can't read c's records. With one damaged
blob on each side, it mends nothing.

Right: each blob is sound in one of the stores, so the restored store verifies, and has every
record.
"""

import os
import shutil

from bucket import attempt, node_on, staged, vectors
from rig import status_of


def damage(store, region):
    path = max(store.glob(f"published/{region}/blobs/*"), key=lambda it: it.stat().st_size)
    data = bytearray(path.read_bytes())
    data[100] ^= 1
    path.write_bytes(data)


def main(rig, _):
    live, nightly = rig.dir / "live", rig.dir / "nightly"
    node = node_on(rig, live)
    for seed, region in enumerate("abc"):
        rig.load(region, vectors(100, 384, seed))
    rig.cli("backup", "--store", live, nightly)
    node.kill()
    if not os.environ.get("CONTROL"):
        damage(live, "c")

    wrongs = []
    for damaged in ("ab", "a"):
        new = rig.dir / f"live-{damaged}"
        shutil.copytree(nightly, new)
        for region in damaged:
            damage(new, region)
        code, _ = attempt(rig, "restore", "--store", new, "--lost-store", live)
        node = node_on(rig, new)
        for region in "abc":
            lost = sum(
                status_of(lambda: node.call("GET", f"/v1/regions/{region}/records/{at}")) != 200
                for at in range(100)
            )
            if lost:
                wrongs.append(
                    f"with the backup damaged in {list(damaged)}, restore exits {code} and {lost} "
                    f"of {region}'s records can't be read"
                )
        node.kill()
    print("; ".join(wrongs) or "every record reads back")
    return bool(wrongs)


staged(main)
