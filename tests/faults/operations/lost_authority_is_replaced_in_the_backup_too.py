"""A lost certificate authority is silently made anew, and the next backup destroys the last copy of
the real one.

The store loses one object, `tls/authority`. `verify` calls it sound. At its next restart a node
makes another authority, which no tablet trusts. The nightly update then overwrites the backup's
authority with that one, and exits 0. The manual's cure, "copy the backup's object into the store",
no longer works, and every tablet needs a new `ca.pem` by hand.

Right: after an update and the manual's cure, the tablet syncs with the authority that it was given.
The node or the update may refuse meanwhile.
"""

import os
import shutil

from bucket import attempt, last_line, staged, tls_node, vectors
from rig import Refused


def main(rig, _):
    live, nightly = rig.dir / "live", rig.dir / "nightly"
    node = tls_node(rig, live)
    shutil.copy(node.ca, rig.dir / "ca.pem")
    rig.env |= {"CELLSYNC_URL": node.url, "CELLSYNC_CA": str(rig.dir / "ca.pem")}
    rig.load("r", vectors(5))
    token, flags = (
        rig.cli("enroll", "t", "--region", "r"),
        ["--manual-sync", "--ca", rig.dir / "ca.pem"],
    )
    tablet = rig.tablet_on("t", node.url, token, flags)
    tablet.sync(30)
    tablet.kill()
    rig.cli("backup", "--store", live, nightly)
    real = (nightly / "tls/authority").read_bytes()

    if not os.environ.get("CONTROL"):
        (live / "tls/authority").unlink()
    print("verify:", *attempt(rig, "verify", "--store", live))
    node.kill()
    tls_node(rig, live).kill()
    code, said = attempt(rig, "backup", "--store", live, nightly)
    print(f"the update exits {code} {last_line(said)}")
    print(
        "the backup still has the tablets' authority:",
        (nightly / "tls/authority").read_bytes() == real,
    )

    shutil.copy(nightly / "tls/authority", live / "tls/authority")
    node = tls_node(rig, live)
    assert node.url
    try:
        rig.tablet_on("t", node.url, token, flags).sync(8)
    except Refused as refusal:
        print(f"after the manual's cure: {refusal}")
        return 1


staged(main)
