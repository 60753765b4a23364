"""A restore that stops names only the first thing that it can't carry over.

The lost store has a damaged slot, with a delete, in each of three regions. The restore names one
region, and asks for --accept-loss "to carry over the rest". The operator who accepts that loses the
deletes of all three, and learns of the others only once it is done.

Right: "`restore` lists what it can't carry over, and stops."
"""

import os

from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node, regions = node_on(rig, live), ["north", "south", "coast"]
    for region in regions:
        node.upsert(region, ["x", "y"], vectors(2))
    rig.cli("backup", "--store", live, new)
    for region in regions:
        node.delete(region, ["x"])
    node.kill()
    damaged = regions[:1] if os.environ.get("CONTROL") else regions
    for region in damaged:
        path = max(live.glob(f"regions/{region}/slots/*"))
        data = bytearray(path.read_bytes())
        data[20] ^= 1
        path.write_bytes(data)
    code, said = attempt(rig, "restore", "--store", new, "--lost-store", live)
    named = [region for region in damaged if region in said]
    print(f"the restore exits {code}, and names {named} of {damaged}")
    return named != damaged


staged(main)
