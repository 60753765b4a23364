"""After the backup, the office upserts a tablet's record with a note. The tablet gets that, later
corrects the record, and the cloud confirms the correction. The operator then follows "Restore with
the old store".

The restore carries the correction over. Step 6 has the upsert repeated, which now beats the
correction. The operator has no record of tablets' writes, and nothing is counted or listed.

Right: the correction stays, the upsert is refused, or the id is listed. Step 6 leaves out the ids
that the restore has named. With CONTROL=1 the upsert is not repeated.
"""

from boots import PHOTO, add, close, delete, found
from bucket import attempt, node_on, staged, vectors
from manual import left_out
from rig import status_of
from steps import CONTROL, move_to


def main(rig, _):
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
    close(node)
    code, said = attempt(rig, "restore", "--store", copy, "--lost-store", live)
    assert code == 0, said
    move_to(node, copy)
    CONTROL or "t/k" in {it.get("id") for it in left_out(said)} or status_of(annotate)
    status, listed = tablet.sync(60), rig.cli("conflicts", "--region", "r")
    print(
        f"the tablet finds {found(tablet)}, with {status['overruled_writes']} overruled writes; "
        f"the office's list is {listed!r}"
    )
    return found(tablet) != {"t/k": "correction"} and "t/k" not in listed


staged(main)
