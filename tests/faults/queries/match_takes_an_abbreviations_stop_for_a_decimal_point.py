"""`match "N°.5"` misses `pole N° 5`, and `match "0.12"` passes Thai's `กม.12` (km 12).

A point now leads a fraction after anything but a letter, and neither a sign nor a character of
Thai or Chinese counts as one. A query has only that reading. So has a note after a colon.

Right: a number after an abbreviation is whole, as in `No.5`, and as in 0.3.0. With CONTROL=1 a
space follows each stop.
"""

import os

from bucket import staged, vectors

STOP = ". " if os.environ.get("CONTROL") else "."
CASES = [
    ("pole N° 5", f"N°{STOP}5", True),
    ("เสา กม. 12", f"กม{STOP}12", True),
    (f"เสา กม{STOP}12", "0.12", False),
    (f"Pole No:{STOP}45", "45", True),
]


def main(rig, _):
    _, tablet = rig.pair(vectors(10))
    wrong = []
    for note, query, is_due in CASES:
        (id_,) = tablet.add(vectors(1), payload={"note": note})
        page = tablet.call("POST", "/v1/list", {"filter": {"note": {"match": query}}})
        if any(record["id"] == id_ for record in page["records"]) != is_due:
            wrong.append(f"{query!r} {'misses' if is_due else 'passes'} {note!r}")
    print(f"wrong: {wrong}")
    return bool(wrong)


staged(main)
