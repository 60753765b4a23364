"""Records whose model leaves three dimensions at zero, as all-MiniLM-L6-v2 does, and frames of one
thing.
"""

import os

import numpy as np
from rig import unit

DIM, DEAD = 384, [127, 223, 319]
_random = np.random.default_rng(0)


def _directions(count, has_dead=True):
    points = _random.standard_normal((count, DIM), dtype=np.float32)
    points[:, DEAD] *= not has_dead
    return points


def records(count):
    topics = unit(_directions(count // 100))
    return unit(topics[_random.integers(len(topics), size=count)] + unit(_directions(count)))


def frames(vector, count, noise):
    """With CONTROL=1 their noise leaves those dimensions at zero too."""
    return unit(vector + noise * _directions(count, has_dead=bool(os.environ.get("CONTROL"))))
