"""A tablet of the live cloud is imaged with a bundle that was made on a `restore --drill` copy. It
never connects to that copy.

It installs the bundle. Every sync with the live cloud then ends in `Forked`, so it gets no delete
or version any more. The error tells the operator to restore the live cloud, which is sound.

Right: `--drill` is "so that no tablet in use can follow this copy". The copy makes no bundle, or
the tablet gets over it.
"""

import os

from bucket import attempt, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, copy, base, bundle = rig.dir / "live", rig.dir / "copy", vectors(50), rig.dir / "r.bundle"
    node = node_on(rig, live)
    node.upsert("r", [f"a{i}" for i in range(50)], base)
    token = rig.cli("enroll", "t", "--region", "r")
    rig.cli("backup", "--store", live, copy)
    rig.cli("restore", "--store", copy, "--lost-store", live, "--drill")
    drill = node_on(rig, copy)
    source = node if os.environ.get("CONTROL") else drill
    code, said = attempt(rig, "bundle", "--region", "r", bundle, CELLSYNC_URL=source.url)
    assert code != 2, said
    if code:
        return print("the copy makes no bundle")
    try:
        tablet = rig.tablet_on("t", node.url, token, ["--manual-sync", "--seed", bundle])
    except RuntimeError as refusal:
        return print(f"the tablet refuses the bundle: {refusal}")
    node.delete("r", ["a0"])
    syncs, is_found = (
        [status_of(lambda: tablet.sync(10)) for _ in range(3)],
        "a0" in tablet.ids(base[0]),
    )
    print(f"syncs with the live cloud answer {syncs}; a deleted record is found: {is_found}")
    return is_found or syncs[-1] != 200


staged(main)
