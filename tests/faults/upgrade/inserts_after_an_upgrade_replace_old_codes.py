"""After an upgrade from 0.3.0, each insert makes tablets download many old records again.

A region has two photos of each asset, and some assets get a third. The old codes served for that
on 0.3.0. Now the cloud calls them too coarse, and encodes them anew.

Right: an upgrade downloads nothing, and an insert costs a tablet about one code, so under 700
bytes.
"""

import numpy as np
from bucket import staged
from frozen import old_node, thaw
from link import DOWN, Link
from rig import unit

ASSETS, INSERTS = 3000, 100


def photos():
    """Three of each asset, on a grid that lets the archive compress."""
    random = np.random.default_rng(1)
    assets = random.normal(size=(ASSETS, 384))
    taken = [unit(assets + 0.15 * random.normal(size=assets.shape)) for _ in range(3)]
    return [np.round(it * 128) / 128 for it in taken]


def past(rig):
    old_node(rig, "0.3.0")
    rig.load("r", np.concatenate(photos()[:2]))


def main(rig, _):
    thaw(rig, past)
    node = rig.node()
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    tablet.sync()
    before = link.carried[DOWN]
    node.upsert("r", [f"new{at}" for at in range(INSERTS)], photos()[2][:INSERTS])
    tablet.sync()
    each = (link.carried[DOWN] - before) // INSERTS
    print(f"an insert cost the tablet {each} bytes")
    return each > 700


staged(main)
