"""Two statements of docs/import.md about payloads fail. "A file that `cellsync export` wrote
imports with the same ids, vectors and payloads": the new check refuses an untouched export to JSON
Lines whose payloads are strings such as "[1]", which 0.5.0 imports. "A file whose payloads are all
JSON text, and not all objects, is refused": numbers or booleans that have gone through a data frame
to JSON Lines are imported as strings, in silence.

Right: the first comes back as it was, and the second does so too or is refused. CONTROL=1 exports
the first to Parquet, and has the frame save the second as Parquet.
"""

import os

import pandas as pd
from bucket import attempt, last_line, staged

FORM = "parquet" if os.environ.get("CONTROL") else "jsonl"


def main(rig, _):
    node = rig.node()

    def export(region, payload, file):
        node.change(region, upsert=[{"id": "a", "vector": [1, 2], "payload": payload}])
        rig.cli("export", "--region", region, rig.dir / file)
        return rig.dir / file

    def imported(region, file):
        code, said = attempt(rig, "import", "--region", region, file)
        if code:
            print("refused:", last_line(said)[-200:])
            return None
        return node.call("GET", f"/v1/regions/{region}/records/a")["payload"]

    text = imported("text2", export("text", "[1]", f"text.{FORM}"))
    frame, file = pd.read_parquet(export("number", 17, "n.parquet")), rig.dir / f"frame.{FORM}"
    if FORM == "jsonl":
        frame.to_json(file, orient="records", lines=True)
    else:
        frame.to_parquet(file)
    number = imported("number2", file)
    print(f'"[1]" comes back as {text!r}, and 17 as {number!r}')
    return text != "[1]" or number not in (17, None)


staged(main)
