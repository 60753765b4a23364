"""`restore --accept-loss` undoes a confirmed rollback that was not among the lost slots.

A rollback on day 6 goes back to a version of day 0, which is collected by day 9. A write follows.
The store loses that write's slot of the log, and the rollback's edition is damaged. The restore
steps over that edition, deletes it and its sound checkpoint, and skips the rollback. It exits 0 and
names only the later slot as lost. The node's clocks are stepped by libfaketime.

Right: the restore keeps the rollback, or is refused. CONTROL=1 damages no edition.
"""

import os
import time

from boots import faketime_library
from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, _):
    store, clock = rig.dir / "live", rig.dir / "clock"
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
    editions = [it for it in edition.parent.glob("?" * 16) if it >= edition]
    assert newest_edition() in editions
    assert not base.exists(), "its target is still kept"
    node.upsert("r", ["later"], values[4:])
    newest_edition()
    node.kill()
    max(store.glob("regions/r/slots/????????????????")).unlink()
    if not os.environ.get("CONTROL"):
        for edition in editions:
            edition.write_bytes(edition.read_bytes()[:-3])
    status, said = attempt(rig, "restore", "--store", store, "--accept-loss")
    print(
        f"the restore exits {status}:", *(it for it in said.splitlines() if "cellsync_" not in it)
    )
    if status:
        return False
    node.start()
    found = node.call("POST", "/v1/regions/r/search", {"vector": values[3], "k": 9})
    ids = sorted(hit["id"] for hit in found["hits"])
    print(f"the region has {ids}; verify: {last_line(attempt(rig, 'verify', '--store', store)[1])}")
    return not {"a", "b", "spare"} <= set(ids) or "wrong" in ids


staged(main)
