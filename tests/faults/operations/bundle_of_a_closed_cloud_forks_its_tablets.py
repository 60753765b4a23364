"""A bundle that a closed cloud has written forks every tablet that is seeded with it.

The store goes back to a snapshot that has a write which is logged and not yet published. The cloud
closes, and "reads still work", so `cellsync bundle` exits 0. But that edition was only in the
node's memory. The lost objects are put back, and the cloud opens. A tablet that is seeded with the
bundle then fails every sync, and goes on finding a deleted record.

Right: the bundle is refused, or its tablets catch up. CONTROL=1 makes it once the cloud is open.
"""

import os
import shutil
from pathlib import Path

from bucket import attempt, node_on, staged, vectors
from rig import status_of


def add_missing(source, target):
    if not Path(target).exists():
        shutil.copy(source, target)


def main(rig, _):
    live, snapshot, later, bundle = (rig.dir / it for it in ("live", "snap", "later", "bundle"))
    editions, base = live / "published/r/editions/slots", vectors(20)
    node = node_on(rig, live)
    node.upsert("r", ["a"], base[:1])
    witness = rig.tablet("witness", node.url)
    for number in range(1, 10):
        witness.sync(30)
        published = len(list(editions.iterdir()))
        node.upsert("r", [f"b{number}"], base[number : number + 1])
        node.kill()
        if len(list(editions.iterdir())) == published:
            break
        node.start()
    shutil.copytree(live, snapshot)
    node.start()
    node.upsert("r", ["c"], base[-1:])
    witness.sync(30)
    node.kill()
    live.rename(later)
    snapshot.rename(live)
    node.start()
    assert status_of(lambda: witness.sync(3)) != 200
    assert status_of(lambda: node.upsert("r", ["d"], base[:1])) == 503, "the cloud is not closed"

    if not os.environ.get("CONTROL") and attempt(rig, "bundle", "--region", "r", bundle)[0]:
        print("the closed cloud makes no bundle")
        return 0
    node.kill()
    shutil.copytree(later, live, dirs_exist_ok=True, copy_function=add_missing)
    node.start()
    if os.environ.get("CONTROL"):
        rig.cli("bundle", "--region", "r", bundle)
    tablet = rig.tablet("seeded", node.url, flags=["--manual-sync", "--seed", bundle])
    node.delete("r", ["a"])
    syncs = [status_of(lambda: tablet.sync(10)) for _ in range(2)]
    tablet.restart()
    syncs.append(status_of(lambda: tablet.sync(10)))
    found = tablet.ids(base[0])
    print(f"the seeded tablet's syncs answer {syncs}, and it finds {found}")
    return "a" in found or "c" not in found


staged(main)
