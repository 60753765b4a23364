"""`import --dry-run` overlooks held captures, if the region has no record yet.

A region holds its captures, and none is promoted. A file has other content under their ids. The dry
run with --overwrite says that it would add 3 records and change 0, and the import then replaces the
three captures on their tablet. Without --overwrite the dry run succeeds, and the import gets 409.

Right: a dry run counts what would change, and fails if the import would be refused.
With CONTROL=1 the region also has one unrelated record.
"""

import json
import os

from bucket import attempt, last_line, staged, vectors


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 32})
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    if os.environ.get("CONTROL"):
        node.upsert("r", ["manual"], vectors(1, seed=2))
    tablet = rig.tablet("t", node.url)
    ids = tablet.add(vectors(3), payload="captured")
    tablet.sync()
    rows = [
        {"id": id_, "vector": vector.tolist(), "payload": "imported"}
        for id_, vector in zip(ids, vectors(3, seed=1), strict=True)
    ]
    (rig.dir / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    command = ["import", "--region", "r", "rows.jsonl"]

    dry_code, said = attempt(rig, *command, "--dry-run")
    print(f"the dry run exits with {dry_code}: {last_line(said)}")
    code, said = attempt(rig, *command)
    print(f"the import exits with {code}: {last_line(said)}")
    assert code == 1, said

    _, preview = attempt(rig, *command, "--overwrite", "--dry-run")
    print(f"with --overwrite: {last_line(preview)}")
    code, said = attempt(rig, *command, "--overwrite")
    assert code == 0, said
    tablet.sync()
    payloads = [record["payload"] for record in tablet.call("POST", "/v1/list", {})["records"]]
    print(f"it has replaced {3 - payloads.count('captured')} of 3 captures")
    return dry_code == 0 or "change 3" not in preview


staged(main)
