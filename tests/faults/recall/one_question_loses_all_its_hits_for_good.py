"""Records come in bursts of ten near-copies. For about one question in a thousand whose best burst
only just beats the next, the search passes over that whole burst. It does so for the question's
near-copies too, and at every try, since the collection's rotation is drawn once.

The rotation is new in each run, so the script asks until it meets such a question.

Right: the near-copies of each question have a recall of 0.95. CONTROL=1 gives the best burst a
clear lead.
"""

import numpy as np
from bucket import staged, vectors
from exact import CONTROL, cloud, synced
from rig import unit

DIM, BURSTS, QUESTIONS = 256, 1500, 8000
SCORES = np.array([0.35, 0.2 if CONTROL else 0.347])
random = np.random.default_rng(1)


def near_copies(points, count):
    return unit(
        points.repeat(count, axis=0) + 1e-5 * random.normal(size=(len(points) * count, DIM))
    )


def question_about(pair):
    """A unit vector that has SCORES with those two."""
    inverse, other = np.linalg.pinv(pair), random.normal(size=DIM)
    along = inverse @ SCORES
    return along + (1 - along @ along) ** 0.5 * unit(other - inverse @ (pair @ other))


def main(rig, _):
    bursts, node = vectors(BURSTS, DIM), cloud(rig, DIM, "cosine")
    rig.load("r", near_copies(bursts, 10))
    tablet = synced(rig, node)

    def recall(queries, burst):
        return np.mean([int(id_) // 10 == burst for it in queries for id_ in tablet.ids(it)])

    for asked in range(1, QUESTIONS + 1):
        pair = random.choice(BURSTS, 2, replace=False)
        question = question_about(bursts[pair])
        if (bursts @ question).argmax() == pair[0] and recall([question], pair[0]) == 0:
            found = recall(near_copies(question[None], 20), pair[0])
            print(f"20 near-copies of question {asked} have a recall of {found:.2f}")
            if found < 0.95:
                return True
    return False


staged(main)
