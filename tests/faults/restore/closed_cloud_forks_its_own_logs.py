"""A closed cloud goes on writing editions and the audit, so putting the lost objects back breaks
it.

The store goes back to a snapshot, and the cloud closes. Someone reads a record and the audit, as a
closed cloud allows. The node then publishes an edition and appends to the audit, under names that
lost objects have. The operator puts back every object that the store lacks, and overwrites nothing
(`cp -rn`), since slots "never change". The cloud opens, but the region's reads, syncs and writes
get 500 from then on, also after a restart: "published/r/editions has no usable checkpoint, or its
chain is broken". So does the audit.

Right: "To open the cloud, restore the store, or put the lost objects back."
"""

import os
import shutil
import time

from bucket import attempt, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, snapshot, lost = (rig.dir / name for name in ("live", "snapshot", "lost"))
    node = node_on(rig, live)
    node.upsert("r", ["x", "y"], vectors(2))
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    node.upsert("r", ["z"], vectors(1, seed=1))  # the snapshot has it logged, and not yet published
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    for at in range(3):
        tablet.add(vectors(2, seed=2 + at))
        tablet.sync()
        rig.cli("enroll", f"e{at}", "--region", "r")
        rig.cli("audit")
    node.kill()
    live.rename(lost)
    shutil.copytree(snapshot, live)
    node.start()
    assert status_of(lambda: tablet.sync(2)) != 200
    assert (live / "gone-back").exists()

    if os.environ.get("CONTROL"):  # the closed cloud gets no chance to write
        node.kill()
        for folder in ("published", "audit"):
            shutil.rmtree(live / folder)
            shutil.copytree(snapshot / folder, live / folder)
    else:
        status_of(lambda: node.call("GET", "/v1/regions/r/records/z"))
        attempt(rig, "audit", limit_s=20)
        node.kill()
    for path in lost.rglob("*"):
        if path.is_file() and not (target := live / path.relative_to(lost)).exists():
            target.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, target)
    node.start()
    time.sleep(1)
    answers = [
        status_of(lambda: tablet.sync(5)),
        status_of(lambda: node.delete("r", ["x"])),
        status_of(lambda: node.call("GET", "/v1/audit")),
    ]
    print(f"with every lost object back, a sync, a delete and the audit get {answers}")
    return answers != [200] * 3


staged(main)
