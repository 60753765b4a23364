"""The fix for a delete before a misspelt time misses two kinds of limit. `2025-3`, a month with no
zero, passes for the start of an ISO date, though `2025-3-1` is refused. And `20250301` or
`3/1/2025` matches no time, but still matches every bare date of that year, such as the manual's
own `"day": "2025-03-15"`. Each delete of what is before March takes December's record.

Right: the filter is refused, or December's record stays. CONTROL=1 gives the limit `2025-03`.
"""

import json
import os

from bucket import attempt, staged, vectors

CASES = [
    ("2025-12-24T08:00:00Z", "2025-3"),
    ("2025-12-24", "2025-3"),
    ("2025-12-24", "20250301"),
    ("2025-12-24", "2025/03/01"),
    ("2025-12-24", "3/1/2025"),
]


def main(rig, _):
    node, taken = rig.node(), []
    for day, limit in CASES:
        limit = "2025-03" if os.environ.get("CONTROL") else limit
        node.change("r", upsert=[{"id": "a", "vector": vectors(1)[0], "payload": {"day": day}}])
        before = json.dumps({"day": {"lt": limit}})
        attempt(rig, "delete", "--region", "r", "--filter", before, "--yes")
        if not node.call("POST", "/v1/regions/r/count", {})["count"]:
            taken.append(f"{day} < {limit}")
    print("deleted:", taken)
    return bool(taken)


staged(main)
