"""A tablet has 24 regions, all in step. Its app repeats a sync with `max_bytes` of 10,000, the
manual's least, until one succeeds. Each must poll every region anew, and the polls don't fit, so
none ever does: the loop spends bytes without end, though there is nothing to move.

Right: the loop ends, or a budget that can never do is refused as invalid.
"""

import os

import numpy as np
from bucket import staged
from rig import status_of, unit

REGIONS = 2 if os.environ.get("CONTROL") else int(os.environ.get("REGIONS", 24))


def main(rig, _bucket):
    node, names = rig.node(), [f"r{i}" for i in range(REGIONS)]
    for name in names:
        node.upsert(name, ["a"], unit(np.ones((1, 8))))
    token = rig.cli("enroll", "t", *[word for name in names for word in ("--region", name)])
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    before = tablet.sync(60)
    for syncs in range(1, 301):  # noqa: B007
        code = status_of(
            lambda: tablet.call("POST", "/v1/sync", {"timeout_s": 10, "max_bytes": 10_000})
        )
        if code != 504:
            break
    after = tablet.status()
    moved = sum(after[way] - before[way] for way in ("sent_bytes", "received_bytes"))
    print(
        f"{REGIONS} regions in step: {syncs} syncs moved {moved} bytes, and the last answered "
        f"{code}"
    )
    return code not in (200, 400)


staged(main)
