"""After an upgrade from 0.3.0, each insert makes tablets download many old records again.

A region has two photos of each asset, and some assets get a third. The old codes served for that
on 0.3.0. Now the cloud calls them too coarse, and encodes them anew.

Right: an upgrade downloads nothing, and an insert costs a tablet about one code, so under 700
bytes. With CONTROL=1 this release imports the region.
"""

import os
import shutil

import numpy as np
from bucket import staged
from link import DOWN, Link
from rig import unit

ASSETS, INSERTS = 3000, 100


def main(rig, _):
    random, node = np.random.default_rng(1), rig.node()
    new, assets = node.args[0], random.normal(size=(ASSETS, 384))
    photos = [unit(assets + 0.15 * random.normal(size=assets.shape)) for _ in range(3)]
    if not os.environ.get("CONTROL"):
        node.kill()
        for folder in ("store", "node0"):
            shutil.rmtree(rig.dir / folder)
        node.args[0] = os.environ["CELLSYNC_0_3_0_BIN"]
        node.start()
    rig.load("r", np.concatenate(photos[:2]))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    node.args[0] = new
    node.restart()
    tablet.sync()
    before = link.carried[DOWN]
    node.upsert("r", [f"new{at}" for at in range(INSERTS)], photos[2][:INSERTS])
    tablet.sync()
    each = (link.carried[DOWN] - before) // INSERTS
    print(f"an insert cost the tablet {each} bytes")
    return each > 700


staged(main)
