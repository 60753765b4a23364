"""Near-copies that lie at the centre of a wider cluster lose recall, and aren't found by their own
vectors.

Each of 40 scenes has 100 nearly equal frames, as from a fixed camera, and 15 other views. 40,000
ordinary records lie beside them. After the sync and upkeep, a search for ten hits drops frames that
a search for 1,000 ranks first, so the full codes can tell them apart.

The frames lie next to their leaf's centroid, so their one-bit codes claim tiny errors. The other
views make the leaf wide, so the query is rounded to bytes to measure that centroid. No margin
allows for that rounding.

Right: recall@10 is 0.95 for new frames, and every stored frame is among the ten hits for its own
vector. CONTROL=1 leaves out the other views. METRIC, DIM and SEED give other forms.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

CONTROL = os.environ.get("CONTROL") == "1"
METRIC, DIM = os.environ.get("METRIC", "l2"), int(os.environ.get("DIM", 128))
SCENES, FRAMES, VIEWS, ORDINARY = 40, 100, 0 if CONTROL else 15, 40_000
random = np.random.default_rng(int(os.environ.get("SEED", 1)))


def directions(count):
    return unit(random.standard_normal((count, DIM), np.float32))


def around(centres, each, noise):
    return unit(np.repeat(centres, each, 0) + noise * directions(len(centres) * each))


def main():
    scenes = directions(SCENES)
    frames, queries = around(scenes, FRAMES, 0.01), around(scenes, 5, 0.01)
    base = np.r_[frames, around(directions(100), ORDINARY // 100, 0.6), around(scenes, VIEWS, 0.7)]
    exact, recalls, excess = base.astype(np.float64), {10: [], 1000: []}, []
    with Rig() as rig:
        _, tablet = rig.pair(base, METRIC)
        tablet.settle()
        for query in queries:
            squares = ((exact[: len(frames)] - query) ** 2).sum(1)
            tenth = np.sort(squares)[9]
            for k, shares in recalls.items():
                found = ((exact[list(map(int, tablet.ids(query, k)[:10]))] - query) ** 2).sum(1)
                shares.append(np.mean(found <= tenth))
                if k == 10:
                    excess.append((found.max() - tenth) / (2 * tenth))
        rows = range(0, len(frames), 4)
        missed = [row for row in rows if str(row) not in tablet.ids(base[row])]
        first = sum(tablet.ids(base[row], 1000)[0] == str(row) for row in missed)
    recall = np.mean(recalls[10])
    print(f"recall {recall:.3f} ({np.mean(recalls[1000]):.3f} with k = 1000)", end="; ")
    print(f"shortfall by l2's measure {np.mean(excess):.3f}, worst {max(excess):.3f}", end="; ")
    print(
        f"{len(missed)} of {len(rows)} not found by their own vectors ({first} of them are first "
        f"with k = 1000)"
    )
    return recall < 0.95 or bool(missed)


if __name__ == "__main__":
    try:
        is_wrong = main()
    except Exception as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    sys.exit(int(is_wrong))
