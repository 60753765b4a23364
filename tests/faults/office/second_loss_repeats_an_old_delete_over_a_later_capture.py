"""After a second `restore --accept-loss`, an old delete takes a capture that was confirmed later.

A snapshot lacks a correction, deletes its id, and is restored and backed up. The tablet resends it,
and then captures its key anew. After a second loss it resends both. The delete is repeated behind
the first, and that repeat passes for a new write of the back office's, so it is repeated behind
the second too. No write is counted as overruled.

Right: the later capture stays, as in 0.3.0. With CONTROL=1 the backup follows the first resend.
"""

import os
import shutil
import time

from boots import add, close, delete, found
from bucket import node_on, staged, vectors


def main(rig, _):
    live, snapshot, backup = (rig.dir / name for name in ("live", "snapshot", "backup"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)

    def put_back(copy):
        node.kill()
        shutil.rmtree(live)
        shutil.rmtree(node.args[node.args.index("--cache") + 1])
        copy.rename(live)

    def restore():
        rig.cli("restore", "--store", live, "--accept-loss")
        node.start()

    add(tablet, "k", "first"), tablet.sync(60), close(node)
    shutil.copytree(live, snapshot)
    node.start()
    delete(tablet, "k"), add(tablet, "k", "old"), tablet.sync(60), tablet.sync(60)
    put_back(snapshot), node.start()
    time.sleep(2)
    node.delete("r", ["t/k"])
    close(node), restore()
    if os.environ.get("CONTROL"):
        tablet.sync(60)
    rig.cli("backup", "--store", live, backup)
    tablet.sync(60), tablet.sync(60)
    delete(tablet, "k"), add(tablet, "k", "new"), tablet.sync(60), tablet.sync(60)
    assert found(node, "/v1/regions/r/search") == {"t/k": "new"}
    put_back(backup), restore()
    tablet.sync(60)
    overruled = tablet.sync(60).get("overruled_writes")
    there = [found(tablet), found(node, "/v1/regions/r/search")]
    print(f"the tablet and the cloud find {there}; overruled: {overruled}")
    return there != [{"t/k": "new"}] * 2


staged(main)
