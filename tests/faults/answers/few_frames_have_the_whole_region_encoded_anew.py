"""600 all but equal captures make every tablet download its whole region again, with five more bits
for good.

The region's records leave three dimensions at zero. The captures have noise of 0.00001 in all
dimensions. The next recall check therefore asks for those three dimensions alone, finds the frames'
values crowded there, and adds bit after bit to every code of the region. The loss that it measures
stays near 1.

Right: the promises leave such near-ties out, and "an insert costs a tablet about 437 bytes". So the
3,000 captures cost under a fifth of the region. With CONTROL=1 the frames leave those dimensions at
zero too.
"""

import numpy as np
from bucket import staged
from dead_dimensions import frames, records

RECORDS, CAPTURES, FRAMES, NOISE = 40_000, 3_000, 600, 1e-5


def main(rig, _):
    points = records(RECORDS + CAPTURES)
    node, reader = rig.pair(points[:RECORDS])
    whole = reader.status()["received_bytes"]
    captures = np.concatenate([frames(points[0], FRAMES, NOISE), points[RECORDS + FRAMES :]])
    camera = rig.tablet("camera", node.url)
    camera.add(np.random.default_rng(0).permutation(captures))
    camera.sync()
    fetched = reader.sync()["received_bytes"] - whole
    print(
        f"the region took {whole / 1e6:.1f} MB, and {CAPTURES} captures cost {fetched / 1e6:.1f} MB"
    )
    return fetched > whole / 5


staged(main)
