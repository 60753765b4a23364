"""The store loses an object under `uploads/`. A backup, first or updated, exits 0 in silence,
though it lacks confirmed captures.

The tablet still has them, but sends none again after a restore of that backup, as the log names
their write ids. The restore exits 0 too. The region's feed then answers 500, also for the captures
that come later.

Right: `backup` fails or warns, and names the object, as it does for a missing slot. Or else the
captures reach the feed.
"""

import os

from bucket import attempt, node_on, staged, vectors
from rig import Refused


def main(rig, _):
    live, backup = rig.dir / "live", rig.dir / "backup"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1, 384))
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    nodes = [node, node_on(rig, live)]
    tablets = [rig.tablet(f"t{at}", node.url) for at, node in enumerate(nodes)]
    rig.cli("backup", "--store", live, backup)
    added = 0
    for _ in range(20):
        for tablet in tablets:
            added += len(tablet.add(vectors(60, 384, seed=added + 1)))
            tablet.sync()
        if uploads := [path for path in (live / "uploads").rglob("*") if path.is_file()]:
            break
    lost = max(uploads, key=lambda path: path.stat().st_size)
    if not os.environ.get("CONTROL"):
        lost.unlink()
    runs = [
        attempt(rig, "backup", "--store", live, target) for target in (backup, rig.dir / "first")
    ]
    if all(code or lost.name in said for code, said in runs):
        return print("both backups tell of the missing object")
    for node in nodes:
        node.kill()
    restore, _ = attempt(rig, "restore", "--store", backup, "--accept-loss")
    for node in nodes:
        node.args[node.args.index(str(live))] = str(backup)
        node.start()
    pending = [tablet.sync(30)["pending"] for tablet in tablets]
    try:
        fed = len(node.feed("r"))
    except Refused as refusal:
        fed = refusal
    print(
        f"backups exit {[code for code, _ in runs]}, the restore {restore}; pending {pending}; of "
        f"{added} captures the feed gives: {fed}"
    )
    return fed != added


staged(main)
