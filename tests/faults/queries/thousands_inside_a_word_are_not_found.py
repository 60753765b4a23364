"""`13800` misses `13,800/480 V`, `13,800-volt` and `load=13,800`, in `text` and in `match`.

Right: where a payload's comma may group thousands or part a list, both readings are found, as
`1500` finds `1,500`. With CONTROL=1 each number has one digit before its comma.
"""

import os

from bucket import staged, vectors

LEAD = "" if os.environ.get("CONTROL") else "1"
NOTES = {
    f"{LEAD}3800": f"transformer {LEAD}3,800/480 V",
    f"{LEAD}2470": f"feeder {LEAD}2,470/7,200V",
    f"{LEAD}5250": f"a {LEAD}5,250-gallon tank",
    f"{LEAD}4375": f"meter reading:{LEAD}4,375",
}


def main(rig, _):
    node = rig.node()
    records = [
        {"id": number, "vector": vector, "payload": {"note": note}}
        for (number, note), vector in zip(NOTES.items(), vectors(len(NOTES), 8), strict=True)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    misses = 0
    for number, note in NOTES.items():
        hits = tablet.call("POST", "/v1/search", {"text": number})["hits"]
        listed = tablet.call("POST", "/v1/list", {"filter": {"note": {"match": number}}})["records"]
        by_text, by_match = (number in [it["id"] for it in found] for found in (hits, listed))
        print(f"{number} finds {note!r}: by text {by_text}, by match {by_match}")
        misses += not (by_text and by_match)
    return misses > 0


staged(main)
