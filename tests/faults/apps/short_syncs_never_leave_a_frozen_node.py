"""A tablet knows two nodes, and the one that it uses freezes. Its app syncs in slices of 2 s. Each
sync starts at the frozen node and ends before it would try the other, and the next has learnt
nothing. So no capture goes up and no delete comes down, although a healthy node is there.

Right: however a sync ends, the next goes on from where it stopped, so the slices add up to a
failover.
"""

import os
import time

import numpy as np
from bucket import staged
from link import Link
from rig import status_of, unit

SLICE_S = 30 if os.environ.get("CONTROL") else 2


def main(rig, _bucket):
    vectors = unit(np.random.default_rng(1).normal(size=(203, 64)))
    nodes = [rig.node(), rig.node()]
    rig.load("r", vectors[:200])
    links = [Link(node.port) for node in nodes]
    tablet = rig.tablet("t", ",".join(link.url for link in links))
    tablet.sync(30)
    before = [link.carried[0] for link in links]
    tablet.sync(30)
    used = int(
        np.argmax([link.carried[0] - then for link, then in zip(links, before, strict=False)])
    )
    nodes[used].pause()
    # This returns once the healthy node has taken the region over.
    nodes[1 - used].delete("r", ["7"])
    rig.env["CELLSYNC_URL"] = nodes[1 - used].url
    rig.tablet("other", nodes[1 - used].url).sync(30)
    tablet.add(vectors[200:])
    began, syncs = time.monotonic(), 0
    while time.monotonic() - began < 40:
        syncs += 1
        if status_of(lambda: tablet.sync(SLICE_S)) == 200:
            break
    pending, is_stale = tablet.status()["pending"], "7" in tablet.ids(vectors[7])
    print(
        f"after {syncs} syncs of {SLICE_S} s in {time.monotonic() - began:.0f} s: {pending} of 3"
        f" captures pending, deleted record still found: {is_stale}"
    )
    return pending > 0 or is_stale


staged(main)
