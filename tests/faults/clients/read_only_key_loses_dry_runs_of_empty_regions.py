"""A read-only key's `import --dry-run` into an empty region fails once any tablet is enrolled.

The tablet is of another region, so the empty one can't have held captures.

Right: a read-only key allows the requests that change nothing, and a dry run changes nothing.
With CONTROL=1 no tablet is enrolled.
"""

import os

import numpy as np
from bucket import attempt, last_line, staged, vectors


def main(rig, _):
    node = rig.node()
    rig.load("old", vectors(10, 8))
    node.call("PUT", "/v1/regions/new", {"captures": "share"})
    if not os.environ.get("CONTROL"):
        rig.cli("enroll", "t", "--region", "old")
    key = rig.cli("keys", "create", "--read-only").split()[-1]
    np.save(rig.dir / "new.npy", vectors(10, 8))
    command = ["import", "--region", "new", "new.npy", "--dry-run"]
    code, said = attempt(rig, *command, CELLSYNC_ADMIN_KEY=key)
    print(last_line(said))
    return code != 0


staged(main)
