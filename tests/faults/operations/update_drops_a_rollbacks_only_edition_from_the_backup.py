"""An update takes a confirmed rollback out of a sound backup, once the store has lost its edition.

A rollback on day 6 goes back to a version of day 0, which is collected by day 9. The backup of day
9 is sound. The store then loses its two newest editions: the rollback's and the next. The update
exits 0 and deletes both from the backup, where they were the only copies. A restore then has the
record that the rollback had removed. The node's clocks are stepped by libfaketime.

Right: an update never makes a backup lose a write, so it is refused, as 0.3.0 does. CONTROL=1 makes
no update.
"""

import os
import time

from boots import faketime_library
from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, _):
    store, backup, clock = rig.dir / "live", rig.dir / "backup", rig.dir / "clock"
    clock.write_text("+0\n")
    rig.env |= {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node, values = node_on(rig, store), vectors(5)

    def newest_edition():
        node.call("GET", "/v1/regions/r")
        return max(store.glob("published/r/editions/slots/????????????????"))

    def pass_days(first, last):
        for half in range(2 * first + 1, 2 * last + 1):
            (rig.dir / "next").write_text(f"+{half * 43200}\n")
            (rig.dir / "next").replace(clock)
            time.sleep(1)

    node.upsert("r", ["a", "spare"], values[:2])
    newest_edition()
    good = node.change("r", upsert=[{"id": "b", "vector": values[2]}])
    base = newest_edition()
    node.upsert("r", ["wrong"], values[3:4])
    newest_edition()
    pass_days(0, 5)
    node.delete("r", ["spare"])  # the region is rewritten now, and so not after the rollback
    pass_days(5, 6)
    node.call("POST", "/v1/regions/r/rollback", {"version": good})
    edition = newest_edition()
    pass_days(6, 9)
    # A later edition takes in the log's note of the rollback, and has its result too.
    lost = {it for it in edition.parent.glob("?" * 16) if it >= edition}
    assert newest_edition() in lost
    assert not base.exists(), "its target is still kept"
    node.upsert("r", ["later"], values[4:])
    lost.add(newest_edition())
    node.kill()
    rig.cli("backup", "--store", store, backup)
    for edition in lost:
        edition.unlink()
    if not os.environ.get("CONTROL"):
        status, said = attempt(rig, "backup", "--store", store, backup)
        print(f"the update exits {status}: {last_line(said)}")
    rig.cli("verify", "--store", backup)
    rig.cli("restore", "--store", backup, "--accept-loss")
    found = node_on(rig, backup).call("POST", "/v1/regions/r/search", {"vector": values[3], "k": 9})
    ids = sorted(hit["id"] for hit in found["hits"])
    print(f"the restored backup has {ids}")
    return "wrong" in ids


staged(main)
