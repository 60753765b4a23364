"""The audit lacks a `reassign` that only adds `--drop-first` or `--first`, and `--region` misses a
region's tablets.

Right: the audit lists each of the three reassignments, since each took effect. `audit --region R`,
"the writes to this region and its devices", lists the enrolment that gave a tablet R as its second
region, and the move that took R away.
"""

import json
import os

from bucket import node_on, staged, vectors


def main(rig, _):
    node = node_on(rig, rig.dir / "live")
    for region in "abcde":
        node.upsert(region, ["x"], vectors(1))

    def actions(*flags):
        return [
            json.loads(line)["action"] for line in rig.cli("audit", "--json", *flags).splitlines()
        ]

    is_control = bool(os.environ.get("CONTROL"))
    rig.cli("enroll", "t", "--region", "a", "--region", "b")
    rig.cli("reassign", "t", "--region", "c")
    rig.cli("reassign", "t", "--region", "d" if is_control else "c", "--drop-first")
    rig.cli("reassign", "t", "--region", "e" if is_control else "c", "--first", '{"depot": 7}')
    moves = actions().count("reassign")
    given = "enroll" in actions("--region", "a" if is_control else "b")
    taken = "reassign" in actions("--region", "c" if is_control else "a")
    print(
        f"{moves} of 3 reassignments are listed; by region, the enrolment: {given}, and the move: "
        f"{taken}"
    )
    return moves != 3 or not given or not taken


staged(main)
