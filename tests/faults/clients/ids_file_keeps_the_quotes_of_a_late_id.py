"""An `--ids` file named `.txt` gives ids with CSV's quotes in them, in silence.

pandas and Python's `csv` quote only the ids that have a comma or a quote. The command takes the
quotes off if such an id is among the first 1,000 lines, and otherwise keeps them. So the id `pole
7, north` becomes `"pole 7, north"` by its place in the file alone. A later delete, patch or lookup
of the true id misses the record.

Right: the ids are those that were written, or the file is refused. With CONTROL=1 the two ids are
in lines 502 and 503, and not in 1,502 and 1,503.
"""

import csv
import json
import os

import numpy as np
from bucket import attempt, staged, vectors


def main(rig, _):
    rig.node()
    ids = [f"p{row}" for row in range(2000)]
    at = 500 if os.environ.get("CONTROL") else 1500
    ids[at : at + 2] = ["pole 7, north", '6" pipe']
    with (rig.dir / "ids.txt").open("w", newline="") as file:
        csv.writer(file).writerows([id_] for id_ in ["id", *ids])
    np.save(rig.dir / "in.npy", vectors(len(ids)))
    code, said = attempt(rig, "import", "--region", "r", "--ids", "ids.txt", "in.npy")
    print(said)
    if code:
        return False
    stored = {json.loads(line)["id"] for line in rig.cli("list", "--region", "r").splitlines()}
    print(f"ids that nobody wrote: {sorted(stored - set(ids))}")
    return stored != set(ids)


staged(main)
