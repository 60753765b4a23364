"""A held capture is backed up, and then promoted. Its tablet stays in step. Eleven days later that
backup is restored with the lost store, which is whole, and the restore reports no loss.

The promotion is undone, so the cloud holds the capture as live again. But the tablet has dropped
the original eight days after the promotion. It no longer finds its own capture, which nobody has
deleted, and says that it is complete. The days pass by libfaketime.

Right: a capture stays in its tablet's searches until it is deleted or overwritten, also across
`restore --lost-store`. CONTROL=1 leaves the promotion out.
"""

import os
import time

from boots import faketime_library
from bucket import node_on, staged, vectors
from rig import status_of

PHOTOS = vectors(1, seed=1)


def main(rig, _):
    live, copy, clock = rig.dir / "live", rig.dir / "live-2", rig.dir / "time"
    clock.write_text("+0\n")
    faked = {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    rig.env |= faked
    node = node_on(rig, live)
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.env |= faked
    tablet.restart()
    ids = tablet.add(PHOTOS)
    tablet.sync(30)
    rig.cli("backup", "--store", live, copy)
    if not os.environ.get("CONTROL"):
        node.call("POST", "/v1/regions/r/promote", {"ids": ids})
    for half_days in range(1, 23):
        (rig.dir / "draft").write_text(f"+{half_days * 43200}\n")
        (rig.dir / "draft").replace(clock)
        for server in (node, tablet):
            status_of(lambda server=server: server.call("GET", "/healthz"))
        time.sleep(0.4)
        status_of(lambda: tablet.sync(30))

    node.kill()
    rig.cli("restore", "--store", copy, "--lost-store", live)
    node.args[node.args.index(str(live))] = str(copy)
    node.start()
    assert tablet.sync(30)["complete"]
    is_found = ids[0] in tablet.ids(PHOTOS[0])
    assert node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"] == ids
    print(f"the tablet finds its live capture: {is_found}")
    return not is_found


staged(main)
