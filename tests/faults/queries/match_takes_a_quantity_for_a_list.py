"""`match "500"` passes `weighs 12,500 when full`, and `match "50"` passes `shows 12,50 today`.

`is_predicate` takes any word that ends in s for a plural subject, so a verb makes a list of the
quantity after it. The manual says that a decimal comma is kept, so that `5` doesn't find `1,5`.

Right: half of a quantity doesn't pass, as before. With CONTROL=1 the verbs are in the past tense.
"""

import os

from bucket import staged, vectors

ENDING = "ed" if os.environ.get("CONTROL") else "s"
CASES = {
    f"the tank weigh{ENDING} 12,500 when full": "500",
    f"the gauge show{ENDING} 12,50 today": "50",
    f"the outage affect{ENDING} 14,200 people": "200",
}


def main(rig, _):
    _, tablet = rig.pair(vectors(10))
    passed = []
    for note, half in CASES.items():
        tablet.add(vectors(1), payload={"note": note})
        page = tablet.call("POST", "/v1/list", {"filter": {"note": {"match": half}}})
        passed += [(half, record["payload"]["note"]) for record in page["records"]]
    print(f"passed: {passed}")
    return bool(passed)


staged(main)
