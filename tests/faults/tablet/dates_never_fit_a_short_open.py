"""A tablet's calendar is five seconds fast. Its app is opened 300 times offline, and adds a
capture each time. Then each open makes one sync of 10 KB. A survey must look up the date of
every undated open, 16 in a request, and forgets those at a close. So no survey ever ends, and
nothing is uploaded. Needs faketime and unshare.

Right: a sync that is out of bytes goes on from there, and every add reaches the cloud.
"""

import os

from boots import add, boot, close
from bucket import node_on, staged, vectors
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))


OPENS = 300


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.sync(), close(tablet)
    boot(rig, tablet, None if CONTROL else "+5")
    for n in range(OPENS):
        add(tablet, f"k{n}", "x"), tablet.restart()
    pending, limits = [], {"timeout_s": 20, "max_bytes": 10_000}
    for _ in range(40):
        status_of(lambda: tablet.call("POST", "/v1/sync", limits))
        pending.append(tablet.status()["pending"])
        tablet.restart()
    print(f"pending after every fifth sync: {pending[4::5]}")
    return pending[-1] == pending[-20] > 0


staged(main)
