"""A tablet's own captures count twice towards a cursor's limit, so paging is refused early.

The tablet has 9,500 captures, each with a list of three values of its own. That is 38,000 hits and
group values.

Right (docs/queries.md): a cursor is refused only past 10,000 hits, or 40,000 hits and group values
together. CONTROL=1 has the back office write the same records.
"""

import os
import sys

import numpy as np
from rig import Refused, Rig, unit

CONTROL = bool(os.environ.get("CONTROL"))
RECORDS = 9500


def main(rig):
    node, vectors = rig.node(), unit(np.random.default_rng(1).normal(size=(RECORDS, 8)))
    node.upsert("r", ["first"], vectors[:1])
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    for start in range(0, RECORDS, 500):
        numbers = range(start, start + 500)
        records = [
            {"vector": vectors[at], "payload": {"parts": [3 * at, 3 * at + 1, 3 * at + 2]}}
            for at in numbers
        ]
        if CONTROL:
            node.change(
                "r",
                upsert=[
                    record | {"id": str(at)} for at, record in zip(numbers, records, strict=True)
                ],
            )
        else:
            tablet.call("POST", "/v1/add", {"records": records})
    tablet.sync()
    shown, after = 0, {}
    while shown % 1000 == 0:
        try:
            page = tablet.search(vectors[0], 1000, group_by="parts", **after)
        except Refused as refusal:
            assert refusal.status == 400
            print(f"refused after {shown} hits, or {4 * shown} with their values: {refusal}")
            return True
        assert page["hits"]
        shown, after = shown + len(page["hits"]), {"after": page["next"]}
    print(f"the pages had {shown} hits")
    return shown != RECORDS + 1


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
