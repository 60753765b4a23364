"""A tablet is moved from r to b and c, and has got only b. The operator takes c away, and then
gives it d instead. No token changes, and nothing fails.

The cloud takes the move for finished after the first of those two calls, and stops serving r. The
tablet goes on searching r until it has all of d, and gets none of r's deletes meanwhile.

Right: a moved tablet takes its old region's deletes for as long as it searches that region.
"""

import os
import time

from bucket import staged, vectors
from link import Link
from rig import status_of


def short_sync(tablet):
    body = {"max_bytes": 10_240, "timeout_s": 30}
    assert status_of(lambda: tablet.call("POST", "/v1/sync", body)) == 504


def main(rig, _):
    node = rig.node()
    for region, count in (("r", 20), ("b", 20), ("c", 5000), ("d", 5000)):
        node.upsert(region, [f"{region}{at}" for at in range(count)], vectors(count, 64))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    tablet.sync()

    def move(*regions):
        node.call("PUT", "/v1/devices/t", {"regions": regions})

    def is_found():
        return "r1" in tablet.ids(vectors(20, 64)[1])

    move("b", "c")
    while "b" not in tablet.status()["versions"]:
        short_sync(tablet)
    short_sync(tablet)
    short_sync(tablet)
    if not os.environ.get("CONTROL"):
        move("b")
    move("b", "d")
    version = node.change("r", delete=["r1"])
    assert is_found()

    link.bytes_per_s = 3000
    tablet.args.remove("--manual-sync")
    tablet.restart()
    deadline = time.monotonic() + 45
    while is_found() and time.monotonic() < deadline:
        time.sleep(0.5)
    status = tablet.status()
    assert "d" not in status["versions"], "the download ended too soon"
    print(
        f"the deleted record is found: {is_found()}; r is at version {version}, and the tablet has "
        f"{status['versions']}, with last_error {status['last_error']}"
    )
    return is_found()


staged(main)
