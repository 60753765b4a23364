"""A search for an asset's code gives ten other assets, and not the one that has the code with a
space in it.

A note says `BREAKER 7613`, and its neighbours are BREAKER-7610, BREAKER-7623 and so on.
`BREAKER-7613` is taken for a typo, so each neighbour scores over 4 and the true record under 1. So
it goes with `17424 580` and `17424-580`.

Right: the record that has the query's code comes first. With CONTROL=1 the label is the short
`ARR`, and the part number has its hyphen.
"""

import os

from bucket import staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node, tablet = rig.pair(vectors(100))
    label = "ARR" if CONTROL else "BREAKER"
    cases = [
        (f"{label}-7613", f"{label} 7613"),
        ("17424-580", "17424-580" if CONTROL else "17424 580"),
    ]
    wrong = 0
    for query, written in cases:
        near = {query[:-1] + digit for digit in "0123456789"} | {
            query[:-2] + digit + query[-1] for digit in "2345"
        }
        notes = [written, *sorted(near - {query})]
        pairs = zip(notes, vectors(len(notes), seed=1), strict=False)
        node.change(
            "r",
            upsert=[
                {"id": note, "vector": vector, "payload": {"note": note}} for note, vector in pairs
            ],
        )
        tablet.sync()
        ids = [
            hit["id"]
            for hit in tablet.call("POST", "/v1/search", {"text": query, "k": 100})["hits"]
        ]
        place = ids.index(written) + 1 if written in ids else None
        print(f"{query!r} has {written!r} in place {place}; the first hit is {ids[0]!r}")
        wrong += place != 1
    return wrong > 0


staged(main)
