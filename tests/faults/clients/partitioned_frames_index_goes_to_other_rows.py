"""A frame that is saved with `partition_cols` has its ids given to other rows, in silence.

The frame has no column `id`, so its index gives the ids. If that is the default one, the import
numbers the rows in the order of the folders. With `--overwrite`, each record then gets another
row's vector. The same doubt is refused for `--ids`, and for any other range.

Right: the import is refused, or each id has its own row. With CONTROL=1 the frame is saved as one
file.
"""

import os

import pandas as pd
from bucket import staged, vectors


def main(rig, _):
    node, path, rows = rig.node(), rig.dir / "poles.parquet", range(100)
    frame = pd.DataFrame({"vector": list(vectors(100)), "row": rows, "depot": list("edcba") * 20})
    frame.to_parquet(path, partition_cols=None if os.environ.get("CONTROL") else ["depot"])
    try:
        rig.cli("import", "--region", "r", path)
    except RuntimeError as refusal:
        print(refusal)
        return False
    found = [node.call("GET", f"/v1/regions/r/records/{row}")["payload"]["row"] for row in rows]
    wrong = sum(found[row] != row for row in rows)
    print(f"{wrong} of 100 ids have another row")
    return wrong > 0


staged(main)
