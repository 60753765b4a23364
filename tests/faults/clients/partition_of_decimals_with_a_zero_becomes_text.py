"""An import turns a partition's decimals into text if one is zero and the scale is 7 or more.

Arrow names the folder of a decimal(18, 10) zero `x=0E-10`, and that of 0.0000001 `x=1E-7`. The
import takes that for a code, so 1.5 becomes "1.5000000000" and no filter on numbers passes it.

Right: the values are numbers, as in 0.3.0, or the import is refused. With CONTROL=1 none is zero.
"""

import os
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
from bucket import attempt, staged, vectors


def main(rig, _):
    node, values = rig.node(), [1 if os.environ.get("CONTROL") else 0, 1.5, 2]
    column = pa.array([Decimal(it) for it in values], pa.decimal128(18, 10))
    table = pa.table({"id": list("abc"), "vector": vectors(3).tolist(), "x": column})
    pq.write_to_dataset(table, rig.dir / "table", ["x"])
    status, said = attempt(rig, "import", "--region", "r", rig.dir / "table")
    print(said)
    if status:
        return False
    found = [node.call("GET", f"/v1/regions/r/records/{id_}")["payload"]["x"] for id_ in "abc"]
    print(f"{values} became {found}")
    return found != values


staged(main)
