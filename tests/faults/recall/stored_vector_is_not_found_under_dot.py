"""Under dot, a search for a stored unit vector often doesn't find its record.

70,000 records lie in 400 tight clusters of two kinds, and 3,000 are noisy versions of such records,
as blurred photos are. All have unit length, so each record is by far its own best hit, with a score
of 1 where the next has under 0.6. After the sync and upkeep, about one noisy record in seven is not
among the ten hits for its own vector.

A row is stored in the leaf that is nearest by l2, which for these is a wide one with a short
centroid. Under dot a search looks for its own leaves only among the 96 with the highest products,
and the tight leaves of its kind fill those places.

Right: every record is found by its own vector. CONTROL=1 uses cosine, which ranks these vectors
exactly as dot does.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

CONTROL = os.environ.get("CONTROL") == "1"
DIM, PLAIN, NOISY, CLUSTERS = 384, 70_000, 3_000, 400
random = np.random.default_rng(int(os.environ.get("SEED", 1)))


def directions(count):
    return unit(random.standard_normal((count, DIM), np.float32))


def main():
    centres = unit(directions(CLUSTERS) + directions(2)[np.arange(CLUSTERS) % 2])

    def plain(count):
        return centres[random.integers(CLUSTERS, size=count)] + 0.25 * directions(count)

    noisy = unit(plain(NOISY) + random.uniform(0.8, 3, (NOISY, 1)) * directions(NOISY))
    with Rig() as rig:
        _, tablet = rig.pair(np.r_[noisy, unit(plain(PLAIN))], "cosine" if CONTROL else "dot")
        tablet.settle()
        return [(str(row), tablet.search(vector)["hits"]) for row, vector in enumerate(noisy)]


if __name__ == "__main__":
    try:
        answers = main()
    except Exception as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    missed = [hits for id_, hits in answers if id_ not in [hit["id"] for hit in hits]]
    best = (
        f"; their best hits score {np.mean([hits[0]['score'] for hits in missed]):.2f}, not 1"
        if missed
        else ""
    )
    print(f"{len(missed)} of {len(answers)} records are not found by their own vectors{best}")
    sys.exit(int(bool(missed)))
