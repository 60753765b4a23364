"""An import turns the partition `damage=None` into null, and `bay=3E-2` into the number 0.03.

The columns were text, and Arrow reads them back as text. A folder's null has a name of its own, and
no writer spells 0.03 so. `bay=NA` and `bay=12E3` have been mended, but not their neighbours.

Right: the import is refused, or keeps the text. With CONTROL=1 the tables aren't partitioned.
"""

import os

import pyarrow as pa
import pyarrow.parquet as pq
from bucket import attempt, staged, vectors

COLUMNS = [["None", "1", "2"], ["N/A", "1", "2"], ["3E-2", "4E-12", "1E-1"], ["A", "A ", "B"]]


def main(rig, _):
    node, is_wrong = rig.node(), False
    for at, cells in enumerate(COLUMNS):
        table = pa.table({"id": list("abc"), "vector": vectors(3).tolist(), "x": cells})
        path = rig.dir / f"table{at}"
        pq.write_to_dataset(table, path, None if os.environ.get("CONTROL") else ["x"])
        assert pq.read_table(path).sort_by("id")["x"].to_pylist() == cells
        if attempt(rig, "import", "--region", f"r{at}", path)[0] == 0:
            records = [node.call("GET", f"/v1/regions/r{at}/records/{id_}") for id_ in "abc"]
            found = [record["payload"]["x"] for record in records]
            print(f"{cells} became {found}")
            is_wrong |= found != cells
    return is_wrong


staged(main)
