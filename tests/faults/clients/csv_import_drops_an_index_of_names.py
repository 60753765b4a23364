"""An import drops a CSV file's first column without a word, if that has no name and gives no ids.

pandas and R write row labels so. Here they are asset codes, beside a column `id`. The same frame
keeps them as Parquet, and any other column with no name is refused.

Right: the import is refused, or the payloads have the labels. With CONTROL=1 the file is Parquet.
"""

import os

import pandas as pd
from bucket import attempt, staged, vectors

LABELS = ["ARR-7613", "BRK-0042", "TX-1200"]


def main(rig, _):
    node = rig.node()
    columns = {"id": list("abc"), "vector": vectors(3).tolist(), "kind": "photo"}
    frame = pd.DataFrame(columns, index=LABELS)
    if os.environ.get("CONTROL"):
        frame.to_parquet(path := rig.dir / "poles.parquet")
    else:
        frame.to_csv(path := rig.dir / "poles.csv")
    status, said = attempt(rig, "import", "--region", "r", path)
    print(said)
    if status:
        return False
    payloads = [node.call("GET", f"/v1/regions/r/records/{id_}")["payload"] for id_ in "abc"]
    print(payloads)
    return any(label not in it.values() for label, it in zip(LABELS, payloads, strict=True))


staged(main)
