"""`match` takes `.5 mm` for `5 mm`, and doesn't find it by `0.5 mm`.

The manual says that a decimal point is kept. But `is_decimal_point` wants a digit before it, so a
gap of `.5 mm` passes a filter for one that is ten times as wide, and the other way round.

Right: each filter passes only its own gap. With CONTROL=1 the fraction is written as `0.5`.
"""

import os

from bucket import staged, vectors

GAPS = ["0.5 mm" if os.environ.get("CONTROL") else ".5 mm", "5 mm"]


def main(rig, _):
    _, tablet = rig.pair(vectors(10))
    for gap in GAPS:
        tablet.add(vectors(1), payload={"note": f"a gap of {gap}"})
    pages = [tablet.call("POST", "/v1/list", {"filter": {"note": {"match": it}}}) for it in GAPS]
    found = [[record["payload"]["note"] for record in page["records"]] for page in pages]
    print(dict(zip(GAPS, found, strict=True)))
    return found != [[f"a gap of {gap}"] for gap in GAPS]


staged(main)
