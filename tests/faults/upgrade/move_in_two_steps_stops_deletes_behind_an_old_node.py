"""A cluster has one node of 0.4.0, which the tablet talks to. At the upgraded node, the operator
gives the tablet a second region, and then takes its first away before it has downloaded the new
one. If the old node doesn't follow that move, it serves the old region no more, while the tablet
goes on searching it.

Right: a moved tablet takes its old region's deletes for as long as it searches that region.
CONTROL=1 upgrades both nodes.
"""

import os
import time

from bucket import staged, vectors
from link import Link


def main(rig, _):
    node = rig.node()
    for region, count in (("r", 20), ("big", 8000)):
        node.upsert(region, [f"{region}{at}" for at in range(count)], vectors(count))
    rig.tablet("first", node.url).sync()
    other = rig.node()
    if not os.environ.get("CONTROL"):
        other.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]
        other.restart()
    link = Link(other.port)
    tablet = rig.tablet("t", link.url)
    tablet.sync()

    def is_found():
        return "r1" in tablet.ids(vectors(20)[1])

    for regions in (["r", "big"], ["big"]):
        node.call("PUT", "/v1/devices/t", {"regions": regions})
    node.delete("r", ["r1"])
    assert is_found()
    link.bytes_per_s = 5000
    tablet.args.remove("--manual-sync")
    tablet.restart()
    deadline = time.monotonic() + 40
    while is_found() and time.monotonic() < deadline:
        time.sleep(0.5)
    status = tablet.status()
    assert "big" not in status["versions"], "the download ended too soon"
    print(f"the deleted record is found: {is_found()}, with last_error {status['last_error']}")
    return is_found()


staged(main)
