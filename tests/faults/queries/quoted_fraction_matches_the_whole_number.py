"""`match` for `".25 mm"` in quotes, or for `≈.25 mm`, misses `gap .25 mm` and passes `gap 25 mm`.

The manual says that `.5` is `0.5`, and that quotes mean nothing in a text. But a query's point is a
stop after an opening quote or a sign such as `≈` or `⌀`, though no word can end there.

Right: each query passes the notes with the fraction, as in 0.3.0. With CONTROL=1 a space comes
before the point.
"""

import os

from bucket import staged, vectors

NOTES = ["gap .25 mm", "gap 0.25 mm", "gap 25 mm"]
QUERIES = ['".25 mm"', "“.25 mm”", "≈.25 mm", "⌀.25 mm"]


def main(rig, _):
    node, is_wrong = rig.node(), False
    records = [
        {"id": note, "vector": vector, "payload": {"note": note}}
        for note, vector in zip(NOTES, vectors(3), strict=True)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    for query in QUERIES:
        text = query.replace(".", " .") if os.environ.get("CONTROL") else query
        passed = tablet.ids(vectors(1)[0], filter={"note": {"match": text}})
        print(f"{text} passes {passed}")
        is_wrong |= not set(passed) >= set(NOTES[:2])
    return is_wrong


staged(main)
