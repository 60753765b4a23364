"""A script builds a filter from a list of conditions, and the list is empty.

`cellsync delete --yes` refuses `{}` as "the filter has no condition, so it would delete every
record". It takes other spellings of no condition, and deletes every record.

Right: each is refused, and deletes nothing. With CONTROL=1 the filter is `{}`.
"""

from bucket import attempt, staged, vectors
from steps import CONTROL

FILTERS = (
    ["{}"]
    if CONTROL
    else ['{"$and": []}', '{"$and": [{}]}', '{"$or": [{}]}', '{"$not": {"$or": []}}']
)


def main(rig, _):
    node, left = rig.node(), {}
    for text in FILTERS:
        node.upsert("r", [str(n) for n in range(100)], vectors(100))
        attempt(rig, "delete", "--region", "r", "--filter", text, "--yes")
        left[text] = node.call("GET", "/v1/regions/r")["count"]
    print(f"of 100 records, each filter leaves {left}")
    return min(left.values()) < 100


staged(main)
