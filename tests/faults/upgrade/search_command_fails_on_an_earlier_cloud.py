"""`cellsync search --region R --vector ...` asks an earlier cloud for nothing that it lacks. But
if the command sends its new fields as nulls, that cloud refuses them as unknown.

Right: the commands work with a cloud of 0.4.0. CONTROL=1 has the node run this release.
"""

import json
import os

from bucket import attempt, last_line, staged, vectors
from rig import Node

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    args = ["cloud", "--store", rig.dir / "store", "--cache", rig.dir / "cache"]
    node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / "node.log")
    if not CONTROL:
        node.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]
    rig.servers.append(node)
    node.start()
    rig.env["CELLSYNC_URL"] = node.url
    base = vectors(100)
    rig.load("r", base)
    code, printed = attempt(
        rig, "search", "--region", "r", "--vector", json.dumps(base[7].tolist()), limit_s=60
    )
    print(f"exit {code}: {last_line(printed)}")
    return code != 0


staged(main)
