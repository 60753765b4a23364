"""In a region that holds, the office promotes a capture and adds a note to it. The tablet corrects
it, and the office promotes the correction. The operator then follows "Restore with the old store".

The restore names the id with no `before_version`, so step 6 leaves out the second promotion too.
The correction was shared, and is now in no search of the cloud or of another tablet.

Right: the correction is shared again. With CONTROL=1 the office adds no note.
"""

import json

from boots import add, close, delete, found
from bucket import attempt, node_on, staged, vectors
from manual import left_out
from steps import CONTROL, lines, move_to


def main(rig, _):
    live, copy, file = rig.dir / "live", rig.dir / "copy", rig.dir / "capture.jsonl"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    tablet, other = rig.tablet("t", node.url), rig.tablet("u", node.url)

    def promote(capture):
        file.write_text(json.dumps({"id": capture["id"], "order": capture["order"]}))
        return json.loads(rig.cli("promote", "--region", "r", "--file", file))["version"]

    add(tablet, "k", "first"), tablet.sync(60)
    promote(lines(rig.cli("captures", "--region", "r"))[-1])
    rig.cli("backup", "--store", live, copy)
    CONTROL or node.change("r", patch=[{"id": "t/k", "payload": "with a note"}])
    tablet.sync(60), delete(tablet, "k"), add(tablet, "k", "correction"), tablet.sync(60)
    version = promote(correction := lines(rig.cli("captures", "--region", "r"))[-1])
    other.sync(60)
    assert found(other) == {"t/k": "correction"}

    close(node)
    code, said = attempt(rig, "restore", "--store", copy, "--lost-store", live)
    assert code == 0, said
    move_to(node, copy)
    if not any(version < it.get("before_version", 2**64) for it in left_out(said)):
        promote(correction)
    other.sync(60)
    print(f"the restore names {left_out(said)}, and another tablet finds {found(other)}")
    return found(other) != {"t/k": "correction"}


staged(main)
