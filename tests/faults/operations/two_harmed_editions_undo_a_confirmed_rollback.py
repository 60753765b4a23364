"""A confirmed rollback is silently undone if its edition and that of its target are harmed.

The region publishes its log again, can't read the earlier version, and skips the rollback. The same
version then has the records that the rollback had removed, and a tablet that had dropped them gets
them back. `verify` says that the faults lose no write.

Right: the rollback holds, or the region refuses to answer until the editions are put back.
CONTROL=1 harms only the rollback's own edition.
"""

import os

from bucket import attempt, node_on, staged, vectors
from rig import Refused, status_of


def main(rig, _):
    store, values = rig.dir / "live", vectors(4)
    node = node_on(rig, store)

    def newest_edition():
        node.call("GET", "/v1/regions/r")
        return max(store.glob("published/r/editions/slots/????????????????"))

    node.upsert("r", ["a"], values[:1])
    newest_edition()
    good = node.change("r", upsert=[{"id": "b", "vector": values[1]}])
    base = newest_edition()
    node.upsert("r", ["wrong"], values[2:3])
    newest_edition()
    version = node.call("POST", "/v1/regions/r/rollback", {"version": good})["version"]
    harmed = [newest_edition()] + ([] if os.environ.get("CONTROL") else [base])
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    assert "wrong" not in tablet.ids(values[2])
    node.kill()
    for edition in harmed:
        edition.write_bytes(edition.read_bytes()[:20])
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
