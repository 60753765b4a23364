"""Captures are rescued from a broken tablet with release 0.4.0's `export --device`, and imported
into a region that holds its captures. The cloud knows the tablet's name.

The import asks for no `--share-captures`, and another tablet finds the unreviewed capture.

Right: the import is refused, or the other tablet doesn't find it. With CONTROL=1 this release
exports them. It needs the program of 0.4.0 in CELLSYNC_0_4_0_BIN.
"""

import os
import shutil
import subprocess

from boots import add, close, found
from bucket import attempt, staged, vectors
from rig import binary
from steps import CONTROL


def main(rig, _):
    node, rows = rig.node(), rig.dir / "rescued.jsonl"
    node.upsert("r", ["a"], vectors(1)), rig.cli("region", "r", "--captures", "hold")
    tablet, other = rig.tablet("t", node.url), rig.tablet("u", node.url)
    close(tablet), shutil.rmtree(rig.dir / "t")
    tablet.args[0] = binary() if CONTROL else os.environ["CELLSYNC_0_4_0_BIN"]
    tablet.start(), add(tablet, "k", "unreviewed"), close(tablet)
    subprocess.run(
        [tablet.args[0], "export", "--device", rig.dir / "t", rows], check=True, capture_output=True
    )

    code, _ = attempt(rig, "import", "--region", "r", rows)
    other.sync(60)
    print(f"the import exits with {code}, and another tablet finds {found(other)}")
    return bool(found(other))


staged(main)
