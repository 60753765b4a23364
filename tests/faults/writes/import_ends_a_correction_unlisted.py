"""A tablet corrects a capture offline, and its app is closed. The cloud is restored with
`--accept-loss`, and the office repeats an `import --overwrite` that has the id, as the manual says.

The correction loses to the import. No conflict is listed, for the office or for the app, and
`lookup --writes` shows the correction last, as if it had won.

Right: the correction wins, or the id is listed as a conflict. CONTROL=1 upserts in place of the
import.
"""

import json

from boots import PHOTO, add, close, delete, found
from bucket import node_on, staged, vectors
from steps import CONTROL, lines, move_to


def main(rig, _):
    live, copy = rig.dir / "live", rig.dir / "copy"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", "first"), tablet.sync(60)
    rig.cli("backup", "--store", live, copy)
    delete(tablet, "k"), add(tablet, "k", "correction")
    close(tablet), close(node)
    rig.cli("restore", "--store", copy, "--accept-loss"), move_to(node, copy)

    record = {"id": "t/k", "vector": PHOTO.tolist(), "payload": "the office's"}
    if CONTROL:
        node.change("r", upsert=[record])
    else:
        (rig.dir / "rows.jsonl").write_text(json.dumps(record) + "\n")
        rig.cli("import", "--region", "r", "--overwrite", rig.dir / "rows.jsonl")
    tablet.start(), tablet.sync(60), tablet.sync(60)

    kept = found(node, "/v1/regions/r/search").get("t/k")
    office = [it["id"] for it in lines(rig.cli("conflicts", "--region", "r"))]
    app = [it["id"] for it in tablet.status()["conflicts"]]
    last = lines(rig.cli("lookup", "--region", "r", "--writes", "t/k"))[0]["writes"][-1]
    print(
        f"the record is {kept!r}, the last write is {last.get('payload')!r}, and the lists are "
        f"{office} and {app}"
    )
    return kept != "correction" and not office == app == ["t/k"]


staged(main)
