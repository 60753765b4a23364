"""The office upserts a record, deletes it, and later imports other ids. The old store loses that
import's index under `staged/`, which is also what expiry does after eight days.

The restore takes the import to have had every id, and so to have ended the delete. It succeeds with
no warning, and doesn't name the id. Step 6 then brings the deleted record back to the tablet.

Right: the id is named, or the restore stops. With CONTROL=1 nothing is lost.
"""

from boots import close
from bucket import attempt, node_on, staged, vectors
from manual import left_out
from steps import CONTROL, move_to


def main(rig, _):
    live, copy = rig.dir / "live", rig.dir / "copy"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, copy)
    node.upsert("r", ["x"], vectors(1)), node.delete("r", ["x"])
    rig.load("r", vectors(3)), tablet.sync(60), close(node)
    [index] = (live / "published/r/staged").iterdir()
    CONTROL or index.unlink()

    code, said = attempt(rig, "restore", "--store", copy, "--lost-store", live)
    print(f"the restore exits with {code}: {said}")
    if code:
        return CONTROL
    move_to(node, copy)
    any(it.get("id") == "x" for it in left_out(said)) or node.upsert("r", ["x"], vectors(1))
    rig.load("r", vectors(3)), tablet.sync(60)
    print("the tablet finds", found := tablet.ids(vectors(1)[0]))
    return "x" in found


staged(main)
