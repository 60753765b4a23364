"""A tablet that has had many regions can't be wiped.

A roving tablet has had 240 of the cloud's regions, 60 at a time, and now has one. It keeps a
witness of every region that it has ever had, and sends them all in each poll, which so passes 16
KiB. It is lost, and the operator runs `revoke --wipe`. A node reads only 16 KiB of a poll whose
token doesn't work, so it answers 413 in place of the order, every time. The tablet keeps its
records, also after a restart, and the status goes on saying that it "will be wiped at its next
contact".

Right: the tablet erases its records at its next contact.
"""

import os

import numpy as np
from bucket import staged
from rig import status_of, unit

TOURS, AT_A_TIME = 1 if os.environ.get("CONTROL") else 4, 60


def main(rig, _bucket) -> bool:
    vectors = unit(np.random.default_rng(1).standard_normal((500, 8)))
    node, tablet = rig.pair(vectors)
    for tour in range(TOURS):
        regions = [f"substation-{tour * AT_A_TIME + at:03}" for at in range(AT_A_TIME)]
        for region in regions:
            node.upsert(region, ["a"], vectors[:1])
        node.call("PUT", "/v1/devices/t", {"regions": ["r", *regions]})
        tablet.sync(120)
    node.call("PUT", "/v1/devices/t", {"regions": ["r"]})
    tablet.sync(120)

    rig.cli("revoke", "t", "--wipe")
    status_of(lambda: tablet.sync(10))
    tablet.restart()
    status_of(lambda: tablet.sync(10))
    state, hits = tablet.status(), tablet.ids(vectors[0], 1000)
    reason = node.call("GET", "/v1/devices/t")["reason"]
    print(
        f"after two syncs it returns {len(hits)} records, and the cloud says {reason!r}: "
        f"{state['last_error']}"
    )
    return bool(hits) or not state["wiped"]


staged(main)
