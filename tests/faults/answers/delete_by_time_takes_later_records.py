"""`cellsync delete --filter` for the records before a time also removes later ones.

A time that the filter can't read is compared as text, with no warning, also against times that it
can read. Two usual spellings are such times:
- what Go prints for `time.Now()`, which ends in ` m=+12.3`. Its space sorts before the limit's `T`,
  so the whole of the limit's day counts as earlier.
- ISO 8601's basic form, `20250201T000000Z`, as a limit. Its digit sorts after a record's hyphen, so
  the whole of the limit's year counts as earlier.

Right: each delete removes just the earlier records, or is refused and removes none.
With CONTROL=1 Go's times lack that ending, and the limit has its hyphens and colons.
"""

import json
import os

from bucket import attempt, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    ending = "" if CONTROL else " m=+4711.000112"
    hours = [f"2025-03-15 {hour:02}:30:00.25 +0000 UTC{ending}" for hour in range(24)]
    months = [f"2025-{month:02}-15T08:00:00Z" for month in range(1, 13)]
    cases = {
        "go": (hours, "2025-03-15T02:00:00Z", 2),
        "basic": (months, "2025-02-01T00:00:00Z" if CONTROL else "20250201T000000Z", 1),
    }
    figures, is_wrong = [], False
    for region, (times, limit, earlier) in cases.items():
        records = [
            {"id": f"{number:02}", "vector": vector, "payload": {"seen": time}}
            for number, (time, vector) in enumerate(zip(times, vectors(len(times), 8), strict=True))
        ]
        node.change(region, upsert=records)
        before = json.dumps({"seen": {"lt": limit}})
        code, _ = attempt(rig, "delete", "--region", region, "--filter", before, "--yes")
        left = sorted(
            json.loads(line)["id"] for line in rig.cli("list", "--region", region).splitlines()
        )
        assert code == 0 or not CONTROL
        is_wrong |= left != [record["id"] for record in records[0 if code else earlier :]]
        figures.append(
            f"{region}: deleted {len(times) - len(left)} of {len(times)}, of which {earlier} were "
            f"earlier"
        )
    print("; ".join(figures))
    return is_wrong


staged(main)
