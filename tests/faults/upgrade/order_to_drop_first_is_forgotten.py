"""A tablet "must no longer read" region a, so the operator moves it to b with `drop_first`. The
cloud forgets that order if, before the tablet has obeyed it, the token is replaced, or the tablet
polls with 0.2.0 and is then upgraded. The tablet learns of its move, and goes on searching a for
the whole download of b.

Right: a tablet of this release drops a before it downloads b.
"""

import numpy as np
from boots import close
from bucket import staged, vectors
from frozen import old_tablet, thaw
from numbered import cloud_with
from rig import status_of


def sync_a_little(tablet):
    status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 20_000}))


def past(rig):
    node = cloud_with(rig, "share", "ab")
    node.upsert("b", [f"r{i}" for i in range(5000)], np.sign(vectors(5000)))
    tablet = old_tablet(rig, node, "0.2.0", "upgraded", "a")
    tablet.sync()
    rig.cli("reassign", "upgraded", "--region", "b", "--drop-first")
    sync_a_little(tablet)
    close(tablet)


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    renewed = rig.tablet("new-token", node.url, "a")
    renewed.sync()
    rig.cli("reassign", "new-token", "--region", "b", "--drop-first")
    renewed.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "new-token", "--replace")
    close(renewed), renewed.start()

    kept = []
    for name, tablet in (("new-token", renewed), ("upgraded", thawed.tablet(node, "upgraded"))):
        sync_a_little(tablet)
        sync_a_little(tablet)
        status = tablet.status()
        assert status["regions"] == ["b"]
        assert "b" not in status["versions"]
        kept += [name] * ("a" in status["versions"])
    print(f"tablets that still search a: {kept}")
    return bool(kept)


staged(main)
