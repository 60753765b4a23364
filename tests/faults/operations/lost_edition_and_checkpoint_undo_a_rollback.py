"""A confirmed rollback is silently undone if its edition and that one's checkpoint are lost.

A rollback on day 6 goes back to a version of day 0, which is collected by day 9. The store then
loses the two newest objects of the region's editions. The node logs that it reads past damage,
skips the rollback, and serves the record that it had removed. `verify` says sound. The node's
clocks are stepped by libfaketime.

Right: the region keeps the rollback, or refuses as 0.3.0 does. CONTROL=1 keeps the checkpoint.
"""

import os
import time

from boots import faketime_library
from bucket import attempt, last_line, node_on, staged, vectors
from rig import Refused


def main(rig, _):
    store, clock = rig.dir / "live", rig.dir / "clock"
    clock.write_text("+0\n")
    rig.env |= {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node, values = node_on(rig, store), vectors(4)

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
    node.upsert("r", ["wrong"], values[3:])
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
    node.kill()
    for later in editions:
        later.unlink()
    if not os.environ.get("CONTROL"):
        saved = edition.parent.with_name("checkpoints").glob("?" * 16)
        checkpoints = [it for it in saved if it.name >= edition.name]
        assert checkpoints, "the rollback has no checkpoint"
        for checkpoint in checkpoints:
            checkpoint.unlink()
    node.start()
    try:
        found = node.call("POST", "/v1/regions/r/search", {"vector": values[3], "k": 9})
    except Refused as refusal:
        print(refusal)
        return False
    ids = sorted(hit["id"] for hit in found["hits"])
    print(f"the region has {ids}; verify: {last_line(attempt(rig, 'verify', '--store', store)[1])}")
    return ids != ["a", "b", "spare"]


staged(main)
