"""A restore with the lost store brings back a certificate authority that had been replaced.

After the nightly backup, the operator replaces the authority by the manual's steps, and hands out
the new ca.pem. Then the backup is restored with `--lost-store`. The restore reports nothing, and
the nodes serve from the old authority, whose key others may have. No tablet can sync.

Right: the restored cloud has the new authority, and the tablet uploads its capture.
CONTROL=1 takes the backup after the replacement.
"""

import os
import shutil

from bucket import staged, tls_node, vectors
from rig import status_of


def main(rig, _):
    live, nightly, new = (rig.dir / name for name in ("live", "nightly", "live-2"))

    def serve(store):
        node = tls_node(rig, store)
        rig.env |= {"CELLSYNC_URL": node.url, "CELLSYNC_CA": str(node.ca)}
        return node

    first = serve(live)
    rig.load("r", vectors(20))
    token = rig.cli("enroll", "t", "--region", "r")
    rig.cli("backup", "--store", live, nightly)

    first.kill()
    shutil.rmtree(live / "tls")
    second = serve(live)
    assert second.ca.read_text() != first.ca.read_text()
    flags = ["--manual-sync", "--ca", second.ca]
    tablet = rig.tablet_on("t", second.url, token, flags)
    tablet.sync(30)
    tablet.kill()
    if os.environ.get("CONTROL"):
        rig.cli("backup", "--store", live, nightly)

    second.kill()
    rig.cli("backup", "--store", nightly, new)
    print(rig.cli("restore", "--store", new, "--lost-store", live))
    third = serve(new)
    is_old = third.ca.read_text() == first.ca.read_text()
    tablet = rig.tablet_on("t", third.url, token, flags)
    tablet.add(vectors(1, seed=1))
    answer = status_of(lambda: tablet.sync(3 if is_old else 30))
    status = tablet.status()
    print(f"the replaced authority is back: {is_old}; the sync answers {answer}")
    print(f"pending {status['pending']}, last error {status['last_error']}")
    return is_old or answer != 200


staged(main)
