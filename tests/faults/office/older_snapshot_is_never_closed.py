"""A snapshot from before the last restore is put back, and a node starts on it with an empty cache.

A tablet that has seen the later writes connects, but its witness is of the later history, so the
node drops it. The cloud never closes. It confirms the back office's writes, and a revoked tablet
downloads them.

Right: "as soon as a node or a tablet notices, the whole cloud closes" (operations.md), with 503
`restore_needed`.
"""

import os
import shutil

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, snapshot, base = rig.dir / "live", rig.dir / "snapshot", vectors(3)
    node = node_on(rig, live)
    node.upsert("r", ["a", "b"], base[:2])
    tablet, stolen = rig.tablet("t", node.url), rig.tablet("stolen", node.url)
    tablet.sync(), stolen.sync()
    node.kill()
    shutil.copytree(live, snapshot)
    if not os.environ.get("CONTROL"):
        live.rename(rig.dir / "lost")
        rig.cli("backup", "--store", rig.dir / "lost", live)
        rig.cli("restore", "--store", live, "--lost-store", rig.dir / "lost")
    node.start()
    rig.cli("revoke", "stolen")
    node.delete("r", ["a"])
    tablet.add(vectors(1, seed=1)), tablet.sync()

    node.kill()
    shutil.rmtree(live), shutil.rmtree(rig.dir / "node0")
    snapshot.rename(live)
    node.start()
    tablet.add(vectors(1, seed=2))
    syncs = [status_of(lambda: tablet.sync(4)) for _ in range(2)]
    write = status_of(lambda: node.upsert("r", ["secret"], base[2:]))
    thief = status_of(lambda: stolen.sync(4))
    print(
        f"the witness's syncs answer {syncs}; then a write {write}, and the revoked tablet's sync "
        f"{thief}: it finds {stolen.ids(base[2])}"
    )
    return write == 200 or thief == 200


staged(main)
