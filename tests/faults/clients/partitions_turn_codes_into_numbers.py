"""An import turns the partition `bay=12E3` into the number 12000.0, and `bay=NA` into null.

The column was text, and Arrow reads it back as text. The same cells in a CSV file are refused for
having two readings, and a folder's null has a name of its own.

Right: the import is refused, or keeps the codes. With CONTROL=1 the table isn't partitioned.
"""

import os

import pyarrow as pa
import pyarrow.parquet as pq
from bucket import staged, vectors

BAYS = ["12E3", "7", "NA"]


def main(rig, _):
    node, path = rig.node(), rig.dir / "poles"
    table = pa.table({"id": list("abc"), "vector": vectors(3).tolist(), "bay": BAYS})
    pq.write_to_dataset(table, path, partition_cols=None if os.environ.get("CONTROL") else ["bay"])
    assert pq.read_table(path)["bay"].to_pylist() == BAYS
    try:
        rig.cli("import", "--region", "r", path)
    except RuntimeError as refusal:
        print(refusal)
        return False
    found = [node.call("GET", f"/v1/regions/r/records/{id_}")["payload"]["bay"] for id_ in "abc"]
    print(f"{BAYS} became {found}")
    return found != BAYS


staged(main)
