"""A tablet is moved from region a to b, and searches a while b downloads. Its token is replaced
meanwhile, which is routine. The cloud then forgets the move and refuses it a, but doesn't have it
drop a. So for the hours of that download the online tablet returns records that were deleted in a,
and shows no error.

Right: a moved tablet takes its old region's deletes for as long as it searches that region.
CONTROL=1 keeps the token.
"""

import os

from bucket import staged, vectors
from rig import status_of


def main(rig, _):
    node, old = rig.node(), vectors(2)
    node.upsert("a", ["gone", "kept"], old)
    rig.load("b", vectors(20_000, seed=1))
    tablet = rig.tablet("t", node.url, "a")
    tablet.sync()

    def sync_a_little():
        for _ in range(15):
            assert status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 12_000})) == 504

    rig.cli("reassign", "t", "--region", "b")
    sync_a_little()
    if not os.environ.get("CONTROL"):
        tablet.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "t", "--replace")
    tablet.restart()
    node.delete("a", ["gone"])
    sync_a_little()
    status, is_found = tablet.status(), "gone" in tablet.ids(old[0])
    print(
        f"the deleted record is found: {is_found}; versions {status['versions']}; error "
        f"{status['last_error']}"
    )
    return is_found


staged(main)
