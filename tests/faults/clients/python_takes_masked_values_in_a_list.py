"""Python saves a vector's masked values if the vector is in a list, as in `add([embedding])`.

The changelog says that a vector with masked values is refused. Only a masked array that is passed
whole is, so the README's own form saves the fill value -9999 as if it had been measured.

Right: the add and the upsert are refused. With CONTROL=1 the vector isn't in a list.
"""

import os

import numpy as np
from bucket import staged

import cellsync
from cellsync.cloud import Cloud


def main(rig, _):
    node, taken = rig.node(), []
    embedding = np.ma.masked_equal([0.1, -9999.0, 0.3, 0.4], -9999.0)
    given = embedding if os.environ.get("CONTROL") else [embedding]
    cloud = Cloud(node.url, node.key)
    with cellsync.Device.open(rig.dir / "tablet", dim=4) as device:
        calls = (
            lambda: device.get(device.add(given)[0]).vector,
            lambda: cloud.upsert("r", ["a"], given) and cloud.record("r", "a").vector,
        )
        for call in calls:
            try:
                taken.append(call().tolist())
            except cellsync.InvalidError as refusal:
                print(refusal)
    print(f"saved: {taken}")
    return bool(taken)


staged(main)
