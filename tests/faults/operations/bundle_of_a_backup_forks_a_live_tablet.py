"""A node on a backup that has not been restored makes a bundle, which strands the tablet it seeds.

The backup has a write that the live cloud had yet to publish. The backup's node publishes that as a
version of its own, and the live cloud publishes it together with the next write. A drill's copy and
a closed cloud refuse to make a bundle for this reason.

Right: the backup's node refuses the bundle, or the seeded tablet follows the live cloud and loses
the record that is deleted there. CONTROL=1 makes the bundle on the live cloud.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors
from rig import Refused


def back_up_unpublished_writes(rig, live, region, values):
    """Says whether the live cloud has published the backup's last write only with the next."""
    editions = rig.dir / "live" / "published" / region / "editions" / "slots"
    live.upsert(region, [f"a{at}" for at in range(100)], values[:100])
    live.call("GET", f"/v1/regions/{region}")
    before = len([*editions.iterdir()])
    live.upsert(region, [f"b{at}" for at in range(100)], values[100:])
    live.pause()
    rig.cli("backup", "--store", rig.dir / "live", rig.dir / "nightly")
    is_unpublished = len([*editions.iterdir()]) == before
    live.pause(False)
    live.delete(region, ["a0"])
    live.call("GET", f"/v1/regions/{region}")
    return is_unpublished and len([*editions.iterdir()]) == before + 1


def main(rig, _):
    backup, bundle = rig.dir / "nightly", rig.dir / "bundle"
    live, values = node_on(rig, rig.dir / "live"), vectors(200)
    names = (f"r{at}" for at in range(20))
    region = next(it for it in names if back_up_unpublished_writes(rig, live, it, values))
    token = rig.cli("enroll", "t", "--region", region)
    if not os.environ.get("CONTROL"):
        node_on(rig, backup)
    status, said = attempt(rig, "bundle", "--region", region, bundle)
    if status:
        print(f"the bundle is refused: {last_line(said)}")
        return 0
    tablet = rig.tablet_on("t", live.url, token, ["--manual-sync", "--seed", bundle])
    try:
        tablet.sync(10)
    except Refused as refusal:
        print(f"its sync fails: {refusal}")
        print(f"it finds the deleted record: {'a0' in tablet.ids(values[0])}")
        return 1
    return "a0" in tablet.ids(values[0])


staged(main)
