"""A folder `year=null` makes text of every other year, so a filter by number finds no record.

The import now takes `null`, `None` and a backslash with N for codes, though `NULL` is still a null.
Arrow writes such a folder if it is given that `null_fallback`.

Right: the years stay numbers, as before, or the import is refused. With CONTROL=1 it is
`year=NULL`.
"""

import os

import pyarrow as pa
import pyarrow.dataset as ds
from bucket import attempt, staged, vectors

YEARS = [2023, 2024, None]


def main(rig, _):
    node, path = rig.node(), rig.dir / "poles"
    table = pa.table({"id": list("abc"), "vector": vectors(3).tolist(), "year": YEARS})
    null = "NULL" if os.environ.get("CONTROL") else "null"
    folders = ds.HivePartitioning(table.select(["year"]).schema, null_fallback=null)
    ds.write_dataset(table, path, format="parquet", partitioning=folders)
    status, text = attempt(rig, "import", "--region", "r", path)
    if status:
        print(text)
        return False
    found = [node.call("GET", f"/v1/regions/r/records/{id_}")["payload"]["year"] for id_ in "abc"]
    print(f"{YEARS} became {found}")
    return found != YEARS


staged(main)
