"""One search of one version has two answers: other assets outrank a code once it is indexed.

One record has `photos/TX 101.jpg`. Over a hundred others have `TX`, and as many `101`. A node's
first search for `TX-101` reads the payloads, finds that code, and puts its record first. The word
index doesn't look for it, since both pieces are common. So a tablet forgives a typo that isn't one,
and puts TX-201, TX-301 and TX-401 first.

Right: an answer depends only on the query and the version, and a typo is forgiven only in a code
that no record has. With CONTROL=1 the number 101 is rare.
"""

import os

from bucket import staged, vectors

ROOM = 7 if os.environ.get("CONTROL") else 101


def main(rig, _):
    notes = ["photos/TX 101.jpg", *(f"TX-{number}" for number in range(200, 500))]
    # A multiple of 64 records leaves none outside the word index.
    notes += [f"room {ROOM}"] * (512 - len(notes))
    records = [
        {"id": str(row), "vector": vector, "payload": {"note": notes[row]}}
        for row, vector in enumerate(vectors(len(notes)))
    ]
    node = rig.node()
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    tablet.settle()

    firsts = []
    for name, server, path in [
        ("the node's first search", node, "/v1/regions/r/search"),
        ("the tablet", tablet, "/v1/search"),
    ]:
        answer = server.call("POST", path, {"text": "TX-101", "k": 4})
        hits = [(hit["payload"]["note"], round(hit["score"], 2)) for hit in answer["hits"]]
        print(f"{name}, at {answer['versions']}: {hits}")
        firsts.append(hits[0][0])
    return firsts != [notes[0]] * 2


staged(main)
