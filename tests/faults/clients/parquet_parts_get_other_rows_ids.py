"""A folder of over ten Parquet parts is imported with its ids and payloads on the wrong vectors.

pyarrow's `write_dataset` cuts a table into part-0, part-1 ... part-11, with no leading zeros. The
import sorts names as text, so it reads part-10 and part-11 before part-2. It then pairs the rows
with the lines of --ids and --payloads, which are in the table's order. It exits with 0 and no note,
--dry-run shows a right first row, and a search for a photo then names another asset.

Right: each vector gets its own line, or the folder is refused because it has two orders.
With CONTROL=1 the same table is cut into ten parts.
"""

import json
import os

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
from bucket import attempt, last_line, staged, vectors

ROWS = 1200
PART_ROWS = 120 if os.environ.get("CONTROL") else 100


def main(rig, _):
    rig.node()
    photos = vectors(ROWS)
    cut = {"max_rows_per_file": PART_ROWS, "max_rows_per_group": PART_ROWS, "use_threads": False}
    ds.write_dataset(
        pa.table({"embedding": list(photos)}), rig.dir / "photos", format="parquet", **cut
    )
    (rig.dir / "ids.txt").write_text("id\n" + "".join(f"photo-{row}\n" for row in range(ROWS)))
    (rig.dir / "payloads.jsonl").write_text("".join(f'{{"asset": {row}}}\n' for row in range(ROWS)))
    code, said = attempt(
        rig, "import", "--region", "r", "photos", "--ids", "ids.txt", "--payloads", "payloads.jsonl"
    )
    if code:
        assert code == 1, said
        assert "part" in said, said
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
