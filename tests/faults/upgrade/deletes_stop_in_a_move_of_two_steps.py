"""A tablet has region a. The operator gives it a and b, and then, before b has arrived, only b. The
tablet searches a until b is complete, as in any move. But the cloud takes b for a region that the
tablet holds already, notes no move, and refuses it a. So for the hours of that download the online
tablet goes on returning records that were deleted in a.

Right: a moved tablet takes its old region's deletes for as long as it searches that region.
CONTROL=1 moves it from a to b in one step.
"""

import os
import time

from bucket import staged, vectors
from link import Link

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node, base = rig.node(), vectors(500, 64)
    rig.load("a", base)
    rig.load("b", vectors(60_000, 64, seed=1))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url, "a", flags=())
    tablet.sync()
    link.bytes_per_s = 25_000
    if not CONTROL:
        node.call("PUT", "/v1/devices/t", {"regions": ["a", "b"]})
    node.call("PUT", "/v1/devices/t", {"regions": ["b"]})
    time.sleep(5)
    assert tablet.status()["regions"] == ["b"]

    def is_returned():
        return any(
            (hit["region"], hit["id"]) == ("a", "7") for hit in tablet.search(base[7])["hits"]
        )

    node.delete("a", ["7"])
    began = time.monotonic()
    while is_returned() and time.monotonic() < began + 75:
        time.sleep(0.5)
    status = tablet.status()
    assert "b" not in status["versions"], "the download ended too soon"
    print(
        f"{time.monotonic() - began:.0f} s after its delete the record is returned: "
        f"{is_returned()}; last_error: {status['last_error']}"
    )
    return is_returned()


staged(main)
