"""A tablet is moved to b with `drop_first`. It hears that, drops r, and gets b from a bundle.

While it works offline in b, it is moved to c with a plain reassignment. The cloud has seen no poll
of b, so the old order is still in force. At its next contact the tablet erases b, and finds nothing
of it for as long as c takes to download.

Right: `drop_first` holds until the tablet has its new regions. After that, a plain move leaves it
its old region until the new one is complete.
"""

import os

from bucket import staged, vectors
from rig import status_of


def short_sync(tablet):
    body = {"max_bytes": 10_240, "timeout_s": 30}
    assert status_of(lambda: tablet.call("POST", "/v1/sync", body)) == 504


def main(rig, _):
    node, records = rig.node(), vectors(3000, 64)
    for region, count in (("r", 20), ("b", 3000), ("c", 3000)):
        node.upsert(region, [f"{region}{at}" for at in range(count)], records[:count])
    tablet = rig.tablet("t", node.url)
    tablet.sync()

    rig.cli("reassign", "t", "--region", "b", "--drop-first")
    short_sync(tablet)
    rig.cli("bundle", "--region", "b", rig.dir / "b.bundle")
    tablet.args += ["--seed", str(rig.dir / "b.bundle")]
    tablet.restart()
    status = tablet.status()
    assert status["complete"], status
    assert list(status["versions"]) == ["b"], status
    if os.environ.get("CONTROL"):
        tablet.sync()

    rig.cli("reassign", "t", "--region", "c")
    short_sync(tablet)
    status, is_found = tablet.status(), "b1" in tablet.ids(records[1])
    print(f"it has {status['count']} records and {status['versions']}; it finds b1: {is_found}")
    return not is_found


staged(main)
