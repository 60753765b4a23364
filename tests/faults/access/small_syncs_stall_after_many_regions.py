"""A tablet that has had many regions never gets another version from syncs of 10 KB.

It has had 120 of the cloud's regions, 60 at a time, and now has one. It keeps a witness of each
region that it has ever had, and sends them all in each poll. So with `max_bytes` at the 10 KB on
which the manual promises progress, 20 syncs don't bring it one delete.

Right: a few such syncs bring the delete.
"""

import os

from bucket import staged, vectors
from rig import status_of

TOURS, AT_A_TIME = 0 if os.environ.get("CONTROL") else 2, 60


def main(rig, _bucket) -> bool:
    base = vectors(500)
    node, tablet = rig.pair(base)
    for tour in range(TOURS):
        regions = [f"substation-{tour * AT_A_TIME + at:03}" for at in range(AT_A_TIME)]
        for region in regions:
            node.upsert(region, ["a"], base[:1])
        node.call("PUT", "/v1/devices/t", {"regions": ["r", *regions]})
        tablet.sync(120)
    node.call("PUT", "/v1/devices/t", {"regions": ["r"]})
    tablet.sync(120)

    node.change("r", delete=["7"])
    limits = {"max_bytes": 10 << 10, "timeout_s": 3}
    statuses = {status_of(lambda: tablet.call("POST", "/v1/sync", limits)) for _ in range(20)}
    is_stale = tablet.ids(base[7], 1) == ["7"]
    print(
        f"20 syncs of 10 KB got {statuses}; the tablet still returns the deleted record: {is_stale}"
    )
    return is_stale


staged(main)
