"""The status warns of a region's codes, and the operator does as it and the manual say: "Export it,
delete its records, and import them again". Just after the export, a tablet deletes one capture and
corrects another, and the cloud confirms both.

The import brings the deleted capture back, also on its tablet, and puts the old capture in place of
the correction. No command warns, and nothing is counted or listed.

Right: the delete and the correction hold, or a step is refused. It exits with 0 too if the manual
no longer gives that remedy as it stands. With CONTROL=1 the tablet writes before the export.
"""

from pathlib import Path

from boots import add, delete, found
from bucket import attempt, last_line, staged, vectors
from steps import CONTROL


def main(rig, _):
    if (
        "| Export it, delete its records, and import them again. |"
        not in Path("docs/operations.md").read_text()
    ):
        return print("the manual has another remedy")
    node, rows = rig.node(), rig.dir / "rows.jsonl"
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "gone", "deleted"), add(tablet, "k", "first"), tablet.sync(60)

    def write():
        delete(tablet, "gone"), delete(tablet, "k"), add(tablet, "k", "correction"), tablet.sync(60)

    CONTROL and write()
    rig.cli("export", "--region", "r", rows)
    CONTROL or write()
    for step in (
        ["delete", "--region", "r", "--file", rows, "--yes"],
        ["import", "--region", "r", rows],
    ):
        code, said = attempt(rig, *step)
        if code:
            return print(f"a step is refused: {last_line(said)}")
    status = tablet.sync(60)
    print(
        f"the tablet finds {found(tablet)}, with {status['overruled_writes']} overruled writes and "
        f"{len(status['conflicts'])} conflicts"
    )
    return found(tablet) != {"t/k": "correction"}


staged(main)
