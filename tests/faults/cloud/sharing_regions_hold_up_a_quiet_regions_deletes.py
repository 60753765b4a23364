"""A node has a shift change of the manual's size, 750 tablets for its one core, in 24 regions that
share their captures, which is the default. It confirms captures about three times as fast as it
publishes them, and no seat is taken back for that. So all of its turns to publish are always taken,
each for seconds. The back office deletes a record in another region, which has no captures and one
idle tablet. That publish of one delete waits in line behind a turn of every sharing region, and so
do all reads and syncs of the quiet region.

Right: "Polls, surveys, deletes and downloads need no seat, so they go first" (docs/capacity.md),
and "A read or a sync waits until the writes that were confirmed before it are published"
(docs/publishing.md), which here is one delete. The manual has deletes wait only in the region that
shares. Each delete reaches the tablet within PATIENCE_S, where the target is 2 s.
CONTROL=1 has the 24 regions hold their captures. It needs three cores.
"""

import time

from bucket import staged, vectors
from load import CONTROL, CORES, plain_node_on, shift_change, stand_in

CLIENTS, REGIONS, WATCH_S, PATIENCE_S = 750, 24, 45, 10


def main(rig, _):
    store = stand_in(rig, cores=CORES[1:])
    node, base = plain_node_on(rig, CORES[:1]), vectors(50, 384)
    node.call("PUT", "/v1/collection", {"dim": 384})
    node.upsert("quiet", [str(at) for at in range(50)], base)
    tablet = rig.tablet("t", node.url, "quiet", flags=())
    tablet.sync()
    size = ["--clients", CLIENTS, "--regions", REGIONS, "--vectors", 300, "--changes", 0]
    mode = ["--mode", "hold" if CONTROL else "share", "--stand-in", store.url]
    shift_change(rig, [node.url], *size, *mode, cores=CORES[1:])
    began, delays = time.monotonic(), []
    while time.monotonic() < began + WATCH_S:
        at = len(delays)
        node.change("quiet", delete=[str(at)])
        confirmed = time.monotonic()
        while str(at) in tablet.ids(base[at], 1) and time.monotonic() < confirmed + 180:
            time.sleep(0.1)
        delays.append(time.monotonic() - confirmed)
        time.sleep(2)
    regions = node.call("GET", "/v1/status")["regions"]
    behind = sum(region["version"] - region["published"] for region in regions)
    print(
        f"the slowest of {len(delays)} confirmed deletes reached the quiet region's idle tablet "
        f"after "
        f"{max(delays):.1f} s; {behind} versions of all regions were unpublished"
    )
    return max(delays) > PATIENCE_S


staged(main)
