"""One lost edition silently undoes a confirmed rollback, once the version it went to has expired.

A rollback on day 6 goes back to a version of day 0. On day 9 that version has been collected, and
the rollback's edition, which is still the newest, is lost. The region publishes its log again and
skips the rollback. The same version then has the record that the rollback had removed, and a tablet
gets it back. The node's clocks are stepped by libfaketime.

Right: the rollback holds, or the region refuses to answer until the edition is put back.
CONTROL=1 loses nothing.
"""

import os
import time

from boots import faketime_library
from bucket import attempt, node_on, staged, vectors
from rig import Refused, status_of


def main(rig, _):
    store, clock, values = rig.dir / "live", rig.dir / "clock", vectors(4)
    clock.write_text("+0\n")
    plain = rig.env
    rig.env = plain | {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = node_on(rig, store)
    rig.env = plain | {"CELLSYNC_URL": node.url}

    def newest_edition():
        node.call("GET", "/v1/regions/r")
        return max(store.glob("published/r/editions/slots/????????????????"))

    def pass_days(first, last):
        for half in range(2 * first + 1, 2 * last + 1):
            (rig.dir / "next").write_text(f"+{half * 43200}\n")
            (rig.dir / "next").replace(clock)
            time.sleep(1)

    node.upsert("r", ["a", "spare"], values[[0, 3]])
    newest_edition()
    good = node.change("r", upsert=[{"id": "b", "vector": values[1]}])
    base = newest_edition()
    node.upsert("r", ["wrong"], values[2:3])
    newest_edition()
    pass_days(0, 5)
    # It has the region rewritten now, so that no rewrite follows the rollback.
    node.delete("r", ["spare"])
    pass_days(5, 6)
    version = node.call("POST", "/v1/regions/r/rollback", {"version": good})["version"]
    edition = newest_edition()
    pass_days(6, 9)
    # A later edition takes in the log's note of the rollback, and has its result too.
    editions = [it for it in edition.parent.glob("?" * 16) if it >= edition]
    assert newest_edition() in editions
    assert not base.exists(), "the target has not expired"
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    assert "wrong" not in tablet.ids(values[2])
    node.kill()
    if not os.environ.get("CONTROL"):
        for edition in editions:
            edition.unlink()
    node.start()
    try:
        found = node.call("POST", "/v1/regions/r/search", {"vector": values[2], "k": 10})
    except Refused as refusal:
        print(f"the search is refused: {refusal}")
        return 0
    ids = sorted(hit["id"] for hit in found["hits"])
    print(f"the rollback made version {version}, and the cloud has {ids} at {found['versions']}")
    status_of(lambda: tablet.sync(10))
    print(f"the tablet finds {sorted(tablet.ids(values[2]))}")
    print("verify:", attempt(rig, "verify", "--store", store, CELLSYNC_LOG="off"))
    return "wrong" in ids


staged(main)
