"""`import` silently skips the parts in a subfolder whose name starts with `_`.

A part named `_late.parquet` is refused, since only some readers take it. `_late/part.parquet` is
as doubtful, and a glob such as `**/*.parquet` reads it.

Right: an import takes all of its input or is refused. CONTROL=1 names the subfolder `late`.
"""

import os

import pandas as pd
from bucket import attempt, last_line, staged, vectors


def main(rig, _):
    node = rig.node()
    frame = pd.DataFrame({"id": list("abcd"), "vector": vectors(4, 8).tolist()})
    inner = rig.dir / "parts" / ("late" if os.environ.get("CONTROL") else "_late")
    inner.mkdir(parents=True)
    frame[:2].to_parquet(inner.parent / "first.parquet")
    frame[2:].to_parquet(inner / "part.parquet")
    code, said = attempt(rig, "import", "--region", "r", inner.parent)
    print(last_line(said))
    return code == 0 and node.call("GET", "/v1/regions/r")["count"] != 4


staged(main)
