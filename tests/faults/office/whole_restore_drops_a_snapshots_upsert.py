"""A snapshot lacks a tablet's delete, takes an upsert of that id, and is restored and backed up.
The tablet resends its delete, and the upsert is repeated behind it. That backup is then restored
with `--lost-store`, which carries the delete over without its repeat. The record is gone, though
both the backup and the lost store have it.

Right: a whole restore keeps a confirmed write that its backup has. With CONTROL=1 the backup
follows the resend.
"""

import os
import shutil
import time

from boots import PHOTO, add, close, delete, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, snapshot, backup = (rig.dir / name for name in ("live", "snapshot", "backup"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", "first"), tablet.sync(60), close(node)
    shutil.copytree(live, snapshot)
    node.start()
    delete(tablet, "k"), tablet.sync(60), tablet.sync(60), node.kill()
    shutil.rmtree(live), shutil.rmtree(node.args[node.args.index("--cache") + 1])
    snapshot.rename(live), node.start()
    time.sleep(2)
    node.change("r", upsert=[{"id": "t/k", "vector": PHOTO, "payload": "office"}])
    close(node), rig.cli("restore", "--store", live, "--accept-loss"), node.start()
    if os.environ.get("CONTROL"):
        tablet.sync(60)
    rig.cli("backup", "--store", live, backup)
    tablet.sync(60)
    before = found(node, "/v1/regions/r/search")
    close(node), rig.cli("restore", "--store", backup, "--lost-store", live)
    after = found(node_on(rig, backup), "/v1/regions/r/search")
    print(f"the lost store had {before}, and the restored one has {after}")
    return after != {"t/k": "office"}


staged(main)
