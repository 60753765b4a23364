"""After the backup, the office upserts a tablet's record with a note. The tablet gets that, later
corrects the record, and the cloud confirms the correction. The operator then follows "Restore with
the old store".

The restore carries the correction over. Step 6 has the upsert repeated, which now beats the
correction. The operator has no record of tablets' writes, and nothing is counted or listed.

Right: the correction stays, the upsert is refused, or the id is listed. It exits with 0 too if step
6 of docs/restores.md has changed. With CONTROL=1 the upsert is not repeated.
"""

from pathlib import Path

from boots import PHOTO, add, close, delete, found
from bucket import node_on, staged, vectors
from rig import status_of
from steps import CONTROL, move_to

STEP = (
    "6. Repeat your upserts, patches, imports and promotions since the backup. "
    "A client of your own must"
)


def main(rig, _):
    if STEP not in Path("docs/restores.md").read_text():
        return print("the manual has another step 6")
    live, copy = rig.dir / "live", rig.dir / "copy"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", "first"), tablet.sync(60)
    rig.cli("backup", "--store", live, copy)

    def annotate():
        node.change("r", upsert=[{"id": "t/k", "vector": PHOTO, "payload": "first, with a note"}])

    annotate(), tablet.sync(60)
    delete(tablet, "k"), add(tablet, "k", "correction"), tablet.sync(60)
    close(node), rig.cli("restore", "--store", copy, "--lost-store", live), move_to(node, copy)
    CONTROL or status_of(annotate)
    status, listed = tablet.sync(60), rig.cli("conflicts", "--region", "r")
    print(
        f"the tablet finds {found(tablet)}, with {status['overruled_writes']} overruled writes; "
        f"the office's list is {listed!r}"
    )
    return found(tablet) != {"t/k": "correction"} and "t/k" not in listed


staged(main)
