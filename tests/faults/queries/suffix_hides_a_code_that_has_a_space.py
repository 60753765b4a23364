"""`ARR-7613` matches `ARR-7613.2`, but not `ARR 7613.2` or `ARR:7613.2`, as it did in 0.3.0.

The manual calls `ARR 7613` the same code as `ARR-7613`, and says that a point which may as well end
a code is read both ways.

Right: `match` passes each note. With CONTROL=1 they lack the `.2`.
"""

import os

from bucket import staged, vectors

CODES = ["ARR-7613", "ARR 7613", "ARR:7613"]


def main(rig, _):
    node, suffix = rig.node(), "" if os.environ.get("CONTROL") else ".2"
    records = [
        {"id": code, "vector": vector, "payload": {"note": f"replaced {code}{suffix}"}}
        for code, vector in zip(CODES, vectors(3), strict=True)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    passed = tablet.ids(vectors(1)[0], filter={"note": {"match": "ARR-7613"}})
    print(f"match passes {passed}")
    return set(passed) != set(CODES)


staged(main)
