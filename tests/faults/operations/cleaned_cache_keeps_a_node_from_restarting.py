"""A node won't start again once a cleaner of old files has been through its cache.

The mark `regions/made-by-cellsync` is written once and never touched, so a job that removes old
files takes it first. The node goes on serving. At its next start it takes its own file
`regions/sightings` for a stranger's, and exits with "has files that no node's cache made".
docs/promises.md assumes nothing of a node's disk, and every node with that job fails alike at the
next rolling restart.

Right: the node starts. With CONTROL=1 no cleaner runs.
"""

import os
import time

from boots import close
from bucket import staged, vectors

CONTROL = os.environ.get("CONTROL") == "1"


def main(rig, _):
    node, points = rig.node(), vectors(2000)
    rig.load("r", points)
    time.sleep(1)
    cutoff = time.time()
    node.restart()
    for path in [] if CONTROL else list((rig.dir / "node0").rglob("*")):
        if path.is_file() and path.stat().st_mtime < cutoff:
            print(f"the cleaner removes {path.relative_to(rig.dir / 'node0')}")
            path.unlink()
    node.upsert("r", ["new"], points[:1])
    close(node)
    try:
        node.start()
    except RuntimeError as error:
        print(f"the node {error}")
        return 1
    count = node.call("GET", "/v1/regions/r")["count"]
    print(f"the node starts, and has {count} records")
    return count != 2001


staged(main)
