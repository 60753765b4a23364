"""A partitioned Parquet folder is imported with its ids on the wrong vectors.

A table is saved with `partition_cols=["kind"]`, and its ids beside it, in the table's
order. Partitioning sorts the rows into `kind=note` and `kind=photo`, so their order is lost. The
import pairs them with the lines of --ids all the same. It exits with 0 and no note,
and --dry-run shows a right first row.

Right: each vector gets its own line, or the folder is refused, as one of misordered parts is.
With CONTROL=1 the table is saved without partitions.
"""

import json
import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from bucket import attempt, last_line, staged, vectors

ROWS = 100


def main(rig, _):
    rig.node()
    photos = vectors(ROWS)
    table = pa.table({"embedding": list(photos), "kind": ["note", "photo"] * (ROWS // 2)})
    by = None if os.environ.get("CONTROL") else ["kind"]
    pq.write_to_dataset(table, rig.dir / "photos", partition_cols=by)
    (rig.dir / "ids.txt").write_text("id\n" + "".join(f"photo-{row}\n" for row in range(ROWS)))
    code, said = attempt(rig, "import", "--region", "r", "photos", "--ids", "ids.txt")
    if code:
        assert code == 1, said
        assert "order" in said, said
        print(f"the folder is refused: {last_line(said)}")
        return 0
    rig.cli("export", "--region", "r", rig.dir / "out.jsonl")
    records = [json.loads(line) for line in (rig.dir / "out.jsonl").open()]
    wrong = sum(
        not np.array_equal(np.float32(one["vector"]), photos[int(one["id"][6:])]) for one in records
    )
    print(f"the command said {said!r}, and {wrong} of {len(records)} ids have another row's vector")
    return wrong > 0


staged(main)
