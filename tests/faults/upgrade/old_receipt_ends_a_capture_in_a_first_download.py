"""A tablet on this release has corrected a held capture, which takes a delete. The tablet is
replaced by a spare that still runs 0.2.0, under the same name. During its first download the spare
captures that key anew and uploads it, and is then upgraded. When the download ends, the receipt of
the old delete ends the new capture.

Right: the capture stays.
"""

import numpy as np
from boots import close
from bucket import staged, vectors
from frozen import image, old, thaw
from numbered import add, captures, cloud_with
from rig import status_of


def past(rig):
    node = cloud_with(rig, "hold")
    node.upsert("a", [f"r{i}" for i in range(5000)], np.sign(vectors(5000)))
    tablet = rig.tablet("t", node.url, "a")
    add(tablet, "pole-17", 1)
    tablet.call("POST", "/v1/delete", {"ids": ["t/pole-17"]})
    add(tablet, "pole-17", 2)
    tablet.sync()

    tablet.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "t", "--region", "a", "--replace")
    image(tablet, old("0.2.0"))
    add(tablet, "pole-17", 3)
    status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 30_000}))
    status = tablet.status()
    assert status["pending"] == 0
    assert not status["complete"]
    close(tablet)


def main(rig, _):
    thawed = thaw(rig, past)
    tablet = thawed.tablet(rig.node())
    assert captures(tablet) == {"t/pole-17": 3}
    status = tablet.sync()
    print(
        f"the tablet has {captures(tablet)}, with complete {status['complete']} and "
        f"{status['overruled_writes']} overruled; right is t/pole-17, 3"
    )
    return captures(tablet) != {"t/pole-17": 3}


staged(main)
