"""A cloud has had a `restore --accept-loss`, which lost nothing of a tablet of 0.4.0. That tablet
works off a backlog over a slow link. The back office rejects one of its captures, and the tablet
downloads the delete. Its user takes the photo again, under the same key. The node takes that for a
resend, and logs the delete again behind it. The new capture leaves the tablet and the region.

Right: a write beats every write that its writer knew of. CONTROL=1 leaves out the restore.
"""

import os
import shutil
import time

from bucket import node_on, staged, vectors
from link import Link
from rig import status_of


def main(rig, _):
    live, new, photos = rig.dir / "live", rig.dir / "live-2", vectors(2, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    tablet.sync()
    tablet.kill()
    shutil.rmtree(rig.dir / "t")
    tablet.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]
    tablet.start()
    tablet.add(photos[:1], key="k")
    tablet.sync()
    if not os.environ.get("CONTROL"):
        rig.cli("backup", "--store", live, new)
        node.kill()
        rig.cli("restore", "--store", new, "--accept-loss")
        node.args[node.args.index(str(live))] = str(new)
        node.start()

    tablet.add(vectors(8000, seed=2))
    link.bytes_per_s = 25_000
    tablet.args.remove("--manual-sync")
    tablet.restart()
    node.delete("r", ["t/k"])
    deadline = time.monotonic() + 40
    while "t/k" in tablet.ids(photos[0]):
        assert time.monotonic() < deadline, "the delete never comes"
        time.sleep(0.1)
    tablet.add(photos[1:], key="k")
    assert tablet.status()["pending"] > 1, "the backlog is gone too soon"
    link.bytes_per_s = 0
    tablet.sync()

    is_found = "t/k" in tablet.ids(photos[1])
    in_cloud = status_of(lambda: node.call("GET", "/v1/regions/r/records/t%2Fk")) == 200
    print(f"the new capture is on its tablet: {is_found}, and in the region: {in_cloud}")
    return not (is_found and in_cloud)


staged(main)
