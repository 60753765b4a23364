"""An export succeeds with an older version if the store has lost the region's newest edition.

The running node finds in its memory that all is published. The export then reads the store, forgets
that edition, and writes the one before: with a deleted record, and without a confirmed upsert.

Right: a node's answer covers every write that was confirmed before the call, or the call fails.
CONTROL=1 loses nothing.
"""

import json
import os

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, _):
    store, out = rig.dir / "live", rig.dir / "records.jsonl"
    node, values = node_on(rig, store), vectors(3)
    node.upsert("r", ["kept", "deleted"], values[:2])
    node.call("GET", "/v1/regions/r")
    node.change("r", upsert=[{"id": "new", "vector": values[2]}], delete=["deleted"])
    node.call("GET", "/v1/regions/r")
    if not os.environ.get("CONTROL"):
        max(store.glob("published/r/editions/slots/????????????????")).unlink()
    status, said = attempt(rig, "export", "--region", "r", out)
    if status:
        print(f"the export fails: {last_line(said)}")
        return 0
    ids = sorted(json.loads(line)["id"] for line in out.read_text().splitlines())
    print(f"the export exits 0 with {ids}")
    return ids != ["kept", "new"]


staged(main)
