"""A `match` of `25 °C` passes `21,25 °C`, and one of `800 volts` passes `13,800 volts`.

Right: a decimal comma is kept, and short numbers are a list only if no unit follows. So the filter
gives just the record with that number. With CONTROL=1 the units are up to three letters.
"""

import os

from bucket import staged, vectors

NUMBERS = ["21,25", "98,75", "12,47", "13,800"]
UNITS = ["C", "pct", "kVA", "V"] if os.environ.get("CONTROL") else ["°C", "%", "kvar", "volts"]


def main(rig, _):
    node = rig.node()
    others = [f"{number} {unit}" for number, unit in zip(NUMBERS, UNITS, strict=True)]
    sought = [note.partition(",")[2] for note in others]
    records = [
        {"id": note, "vector": vector, "payload": {"note": note}}
        for note, vector in zip(others + sought, vectors(8, 8), strict=True)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    wrong = 0
    for words in sought:
        listed = tablet.call("POST", "/v1/list", {"filter": {"note": {"match": words}}})["records"]
        passed = [record["id"] for record in listed]
        print(f"{words!r} passes {passed}")
        wrong += passed != [words]
    return wrong > 0


staged(main)
