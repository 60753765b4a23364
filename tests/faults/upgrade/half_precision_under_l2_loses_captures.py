"""A collection that 0.4.0 made with f16 and l2 loses shared captures that have large offsets.

The values are 300 ± 0.05, in every dimension or with alternating signs. Half precision has steps of
0.25 there. No later release makes such a collection.

Right: each capture is found by its own vector, and the cloud has its very bits.
"""

import os
import shutil

import numpy as np
from bucket import staged, vectors


def main(rig, _):
    node, settings = rig.node(), {"dim": 32, "metric": "l2", "dtype": "f16"}
    node.kill()
    for folder in ("store", "node0"):
        shutil.rmtree(rig.dir / folder)
    new, node.args[0] = node.args[0], os.environ["CELLSYNC_0_4_0_BIN"]
    node.start()
    node.call("PUT", "/v1/collection", settings)
    node.upsert("r", ["first"], vectors(1))
    node.args[0] = new
    node.restart()
    node.call("PUT", "/v1/collection", settings | {"captures": "share"})
    node.call("PUT", "/v1/regions/r", {"captures": "share"})

    centres = np.repeat([[300] * 32, [300, -300] * 16], 200, axis=0)
    captures = np.float32(centres + 0.05 * np.random.default_rng(0).normal(size=centres.shape))
    tablet = rig.tablet("t", node.url)
    ids = tablet.add(captures)
    tablet.sync()
    lost = sum(id_ not in tablet.ids(vector) for id_, vector in zip(ids, captures, strict=True))
    is_whole = b"".join(bits for _, bits in node.feed("r")) == captures.tobytes()
    print(f"{lost} of {len(ids)} captures are lost; the cloud has their bits: {is_whole}")
    return lost > 0 or not is_whole


staged(main)
