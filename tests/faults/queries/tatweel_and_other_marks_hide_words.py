"""Some characters that are no part of a word are taken for letters, or are dropped where they part
two words.

`text` and `match` then miss the word, on a tablet and in the cloud: - The Arabic tatweel only
stretches a word, and has a key on every Arabic keyboard. It counts as a letter. - The apostrophe
U+02BC, which Ukrainian is written with, counts as a letter. The two other apostrophes are ignored.
- The Japanese repeat mark 々 counts as a Latin letter does, and joins a Latin word that follows it.
- A zero-width space parts two words, but is dropped, which joins them.

Right: each query finds its note. "Case, accents, full-width forms and the punctuation inside a word
are ignored." CONTROL=1 writes the notes without those characters.
"""

import os
import sys

import numpy as np
from rig import Rig, unit

# A note, the note of the control, a query, and whether the query should find the note.
CASES = [
    ("تسرب زيت مح\u0640\u0640\u0640ول", "تسرب زيت محول", "محول", True),
    ("послаблене з\u02bcєднання", "послаблене з\u2019єднання", "з\u0027єднання", True),
    ("遮断器が時々OFFになる", "遮断器が時時OFFになる", "off", True),
    ("oil\u200bleak", "oil leak", "leak", True),
]


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()
    notes = [case[bool(os.environ.get("CONTROL"))] for case in CASES] + ["fine"] * 200

    def record(n):
        return {
            "id": str(n),
            "vector": unit(rng.normal(size=16)),
            "payload": {"note": notes[n]},
        }

    node.change("r", upsert=[record(n) for n in range(len(notes))])
    tablet, wrong = rig.tablet("t", node.url), {}
    tablet.sync()
    for n, (*_, words, is_wanted) in enumerate(CASES):
        match = {"vector": unit(rng.normal(size=16)), "filter": {"note": {"match": words}}}
        for server, path in [(tablet, "/v1/search"), (node, "/v1/regions/r/search")]:
            for ask in ({"text": words}, match):
                if (
                    any(hit["id"] == str(n) for hit in server.call("POST", path, ask)["hits"])
                    != is_wanted
                ):
                    wrong[n] = f"{words!r} {'misses' if is_wanted else 'finds'} {notes[n]!r}"
    print(f"{len(wrong)} of {len(CASES)} cases are wrong: {'; '.join(wrong.values())}")
    return bool(wrong)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
