"""docs/filters.md lets a zone's name follow the zone. Release 0.5.0 reads these spellings as times:
strftime's `%z %Z`, the same with a colon, and Java's zones with no area, such as `Japan`. Now they
are plain text, and no limit that is a time matches text. So a range silently loses these records,
and a delete of all that is not newer than 2020 takes them, though they are of 2025.

Right: the range finds each, and the delete takes none. CONTROL=1 leaves the names out.
"""

import os

from bucket import attempt, staged, vectors

TIMES = {
    "2025-03-15 09:00:00+0100": " CET",
    "2025-03-15 09:00:00+01:00": " CET",
    "2025-03-15 09:00:00 +01:00": " CET",
    "2025-03-15T08:00:00+0000": " UTC",
    "2025-03-15T17:00+09:00": "[Japan]",
    "2025-03-15T16:00+08:00": "[Singapore]",
    "2025-03-15T04:00-04:00": "[EST5EDT]",
}


def main(rig, _):
    node = rig.node()
    times = [at + ("" if os.environ.get("CONTROL") else name) for at, name in TIMES.items()]
    records = [{"id": at, "vector": vectors(1)[0], "payload": {"at": at}} for at in times]
    node.change("r", upsert=records)
    march = {"at": {"gte": "2025-03-01T00:00Z", "lt": "2025-04-01T00:00Z"}}
    found = node.call("POST", "/v1/regions/r/count", {"filter": march})["count"]
    old = '{"$not": {"at": {"gte": "2020-01-01T00:00Z"}}}'
    attempt(rig, "delete", "--region", "r", "--filter", old, "--yes")
    left = node.call("POST", "/v1/regions/r/count", {})["count"]
    print(f"of {len(times)} times, the range finds {found}, and the delete leaves {left}")
    return (found, left) != (len(times), len(times))


staged(main)
