"""A tablet's own captures get a recall of about 0.85 on data for which a region gets 0.99.

They are readings in which -9999 marks those that are missing, and the queries are further readings.
The cloud tries such data and gives it eight more bits. A tablet gives every capture four, whatever
it needs, and never scores a capture by the original that it keeps beside the code.

Right: recall@10 over "the tablet's own captures" is at least 0.95. CONTROL=1 imports the same
vectors into the region instead.
"""

import numpy as np
from bucket import staged
from exact import CONTROL, cloud, load, readings, recall, synced

RECORDS, QUERIES = 6000, 300


def main(rig, _):
    random = np.random.default_rng(1)
    base, queries = readings(random, RECORDS, 0.3), readings(random, QUERIES, 0.3)
    node = cloud(rig, 64, "l2")
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    if CONTROL:
        load(rig, base, [{}] * RECORDS)
    tablet = synced(rig, node)
    ids = [str(row) for row in range(RECORDS)] if CONTROL else tablet.add(base)
    tablet.sync()
    tablet.settle()
    found = recall(tablet, "l2", base, ids, queries)
    print(f"recall is {found:.3f}")
    return found < 0.95


staged(main)
