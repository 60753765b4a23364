"""`cellsync export` writes plain JSON Lines under names such as .xlsx, .zip and .arrow.

The manual says that a name of another format is refused. Only the formats that `import` reads
are. The command exits with 0, and no program opens the file, `cellsync import` included. Python's
`Cloud.export` likewise writes plain text under a name that ends in .gz, with no warning.

Right: each such name is refused, or gets the format that it promises.
With CONTROL=1 the names are .csv and .npy.
"""

import contextlib
import os
import warnings

from bucket import attempt, staged, vectors

import cellsync
from cellsync.cloud import Cloud

CONTROL = os.environ.get("CONTROL")
ENDINGS = (
    ["csv", "npy"]
    if CONTROL
    else ["xlsx", "zip", "arrow", "feather", "h5", "jsonl.zst", "jsonl.bz2"]
)


def main(rig, _):
    node = rig.node()
    rig.load("r", vectors(20))
    for ending in ENDINGS:
        attempt(rig, "export", "--region", "r", f"out.{ending}")
    if not CONTROL:
        warnings.simplefilter("error", UserWarning)
        with contextlib.suppress(cellsync.InvalidError, UserWarning):
            Cloud(node.url, node.key).export("r", rig.dir / "out.python.jsonl.gz")
    wrong = sorted(
        path.name for path in rig.dir.glob("out.*") if path.read_bytes().startswith(b'{"')
    )
    print(
        f"these hold plain JSON Lines: {wrong}"
        if wrong
        else "no file has another format than its name says"
    )
    return bool(wrong)


staged(main)
