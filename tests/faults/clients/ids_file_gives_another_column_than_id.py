"""Right: the heading `id` names the ids' column of an --ids file (docs/import.md).

With the columns `_id,id`, as MongoDB exports them, `_id` is taken. The same columns beside the
vectors in one file give `id`. With CONTROL=1 `id` comes first.
"""

import os

import numpy as np
from bucket import attempt, staged, vectors


def main(rig, _):
    rig.node()
    np.save(rig.dir / "photos.npy", vectors(2))
    rows = [["_id", "id"], ["65f1a", "pole-1"], ["65f1b", "pole-2"]]
    step = -1 if os.environ.get("CONTROL") else 1
    (rig.dir / "ids.csv").write_text("".join(",".join(row[::step]) + "\n" for row in rows))
    args = ["--region", "r", "photos.npy", "--ids", "ids.csv", "--dry-run"]
    code, said = attempt(rig, "import", *args)
    print(said)
    return code != 0 or '"pole-1"' not in said


staged(main)
