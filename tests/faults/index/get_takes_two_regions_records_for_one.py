"""`get` and `like` with no region take two different records for the same, for one id in 65,536.

Two regions are imported from .npy files, so both number their records from 0, with no payloads. A
tablet has both. Only a 16-bit fingerprint tells it whether two records of one id have the same
vector. Here the second region's vectors are unrelated to the first's, so every id is ambiguous. The
fingerprints depend on the collection's random rotation, so one run in 450 has no match.

Right: each call is refused as ambiguous. None answers with the first region's record.
"""

import os

import numpy as np
from bucket import staged
from rig import unit

import cellsync

COUNT = 50 if os.environ.get("CONTROL") else 400_000  # 50 are too few for a match
first, second = unit(np.random.default_rng(7).normal(size=(2, COUNT, 8)))


def is_answered(call):
    try:
        call()
    except Exception as error:
        if "region" not in str(error):
            raise
        return False
    return True


def main(rig, _):
    node = rig.node()
    rig.load("a", first)
    rig.load("b", second)
    token = rig.cli("enroll", "t", "--region", "a", "--region", "b")
    with cellsync.Device.open(
        rig.dir / "t", cloud=node.url, token=token, auto_sync=False
    ) as device:
        assert device.sync().count == 2 * COUNT
        got = [i for i in range(COUNT) if is_answered(lambda: device.get(str(i)))]
        liked = [i for i in got if is_answered(lambda: device.search(like=str(i)))]
    cosines = [round(float(first[i] @ second[i]), 2) for i in got]
    print(
        f"of {COUNT} ambiguous ids, get answers {got} and like {liked}; the two vectors' cosines "
        f"are {cosines}"
    )
    return bool(got)


staged(main)
