"""`101` misses `poles 98,101 (north)`, and `ARR-7613` misses `ARR 7613.2 - cracked`.

The manual reads such numbers both ways unless they look like a quantity, which has a currency or a
unit, or is round. A bracket, a dash, `!` and `?` all pass for a unit.

Right: `match` passes each note, as in 0.3.0. With CONTROL=1 a comma follows the number.
"""

import os

from bucket import staged, vectors

STARTS = {"101": "poles 98,101", "ARR-7613": "replaced ARR 7613.2"}
ENDS = [" (north side)", " - cracked", "!", "?", "\tleaning"]


def main(rig, _):
    node, comma, missed = rig.node(), "," if os.environ.get("CONTROL") else "", []
    notes = [(query, start + comma + end) for query, start in STARTS.items() for end in ENDS]
    records = [
        {"id": str(at), "vector": vector, "payload": {"note": notes[at][1]}}
        for at, vector in enumerate(vectors(len(notes)))
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    for at, (query, note) in enumerate(notes):
        if str(at) not in tablet.ids(vectors(1)[0], filter={"note": {"match": query}}):
            missed.append(note)
    print(f"match misses {missed}")
    return bool(missed)


staged(main)
