"""`import` refuses files that have only one reading, and that 0.3.0 read rightly.

Right: each is imported with its payload. CONTROL=1 gives plain text and an index of one level.
"""

import json
import os

import pandas as pd
from bucket import staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node, files = rig.node(), {}
    frame = pd.DataFrame({"id": ["a", "b"], "vector": vectors(2, 8).tolist()})
    # pandas' own row numbers stay as the first level.
    indexed = frame.assign(payload=json.dumps({"kind": "pole"})).set_index("id", append=not CONTROL)
    indexed.to_parquet(rig.dir / "index.parquet")
    files["index.parquet"] = {"kind": "pole"}
    for name, cells in {
        "redacted.csv": ["[REDACTED]", ""],
        "notes.csv": ["[URGENT] leak, north side [JS]", "[LOW] rust [AB]"],
    }.items():
        cells = ["x" + cell for cell in cells] if CONTROL else cells
        frame.assign(note=cells).to_csv(rig.dir / name, index=False)
        files[name] = {"note": cells[0]}
    failures = 0
    for number, (name, payload) in enumerate(files.items()):
        try:
            rig.cli("import", "--region", f"r{number}", rig.dir / name)
            failures += node.call("GET", f"/v1/regions/r{number}/records/a")["payload"] != payload
        except RuntimeError as error:
            print(error)
            failures += 1
    print(f"{failures} of {len(files)} files are refused or misread")
    return failures > 0


staged(main)
