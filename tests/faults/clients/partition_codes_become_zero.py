"""An import turns the partitions `bay=3E-401` and `bay=4E-402` into 0.0, and `3E-02` into 0.03.

The columns were text, and Arrow reads them back as text. No decimal has 401 places, and Arrow pads
no exponent with a zero.

Right: the import is refused, or keeps the text. With CONTROL=1 the tables aren't partitioned.
"""

import os

import pyarrow as pa
import pyarrow.parquet as pq
from bucket import attempt, staged, vectors

COLUMNS = [["3E-401", "4E-402", "2E-403"], ["3E-02", "4E-01", "1E-05"]]


def main(rig, _):
    node, is_wrong = rig.node(), False
    for at, cells in enumerate(COLUMNS):
        table = pa.table({"id": list("abc"), "vector": vectors(3).tolist(), "bay": cells})
        path = rig.dir / f"table{at}"
        pq.write_to_dataset(table, path, None if os.environ.get("CONTROL") else ["bay"])
        if attempt(rig, "import", "--region", f"r{at}", path)[0] == 0:
            records = [node.call("GET", f"/v1/regions/r{at}/records/{id_}") for id_ in "abc"]
            found = [record["payload"]["bay"] for record in records]
            print(f"{cells} became {found}")
            is_wrong |= found != cells
    return is_wrong


staged(main)
