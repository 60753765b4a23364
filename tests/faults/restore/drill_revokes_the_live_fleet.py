"""`restore --drill` runs on the live store, and revokes every tablet's token there for good.

A plain `restore --drill` on a live store is refused. Two likely slips pass: step 3 with its two
stores swapped, although the "lost" one is marked as an unrestored backup and a node runs on the
other; and `restore --drill --accept-loss` without --store, while CELLSYNC_URL still names the live
cloud. Each exits 0. No restore undoes it, as "what either store has revoked stays revoked".

Right: --drill is for a copy, and "the live cloud goes on". Both commands are refused.
"""

import os

from bucket import attempt, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    wrongs = []
    for slip in ("swapped stores", "no --store"):
        live, copy = rig.dir / f"live{len(rig.servers)}", rig.dir / f"copy{len(rig.servers)}"
        node = node_on(rig, live)
        node.upsert("r", ["x", "y"], vectors(2))
        tablet = rig.tablet(f"t{len(rig.servers)}", node.url)
        tablet.sync()
        rig.cli("backup", "--store", live, copy)
        if os.environ.get("CONTROL"):
            flags = [
                "--store",
                copy,
                *(["--lost-store", live] if slip == "swapped stores" else ["--accept-loss"]),
            ]
        else:
            flags = (
                ["--store", live, "--lost-store", copy]
                if slip == "swapped stores"
                else ["--accept-loss"]
            )
        code, _ = attempt(rig, "restore", "--drill", *flags)
        if status_of(lambda: tablet.sync(5)) != 200:
            wrongs.append(
                f"with {slip} the drill exits {code}, and the live tablet has "
                f"revoked={tablet.status()['revoked']}"
            )
    print("; ".join(wrongs) or "the live tablets still sync")
    return bool(wrongs)


staged(main)
