"""A bulk enrolment that the cloud refused is carried out by the next, different command, and locks
tablets out.

`enroll --from fleet.csv --replace` gets 403, as its key is read-only. The operator then corrects
the file so that it has only a new tablet, drops --replace, and uses the admin key. That command
first sends the refused request.

Right: a command without --replace ends no working token, least of all of a tablet that its file
doesn't name. With CONTROL=1 the refused run is left out.
"""

import os

from bucket import attempt, last_line, staged, vectors
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node, tablet = rig.pair(vectors(20))
    rig.load("south", vectors(20))
    roster, command = (
        rig.dir / "fleet.csv",
        ["enroll", "--from", "fleet.csv", "--out", "tokens.csv"],
    )
    if not CONTROL:
        read_only = node.call("POST", "/v1/keys", {"role": "read_only"})["key"]
        roster.write_text("name,region\nt,r\nnew,r\n")
        code, said = attempt(rig, *command, "--replace", CELLSYNC_ADMIN_KEY=read_only)
        assert code == 1, said
        assert "403" in said, said
    tablet.sync()
    roster.write_text("name,region\nnew,south\n")
    code, said = attempt(rig, *command)
    synced = status_of(lambda: tablet.sync(20))
    regions = {
        one["name"]: one["regions"] for one in node.call("GET", "/v1/status")["devices"]
    }.get("new")
    print(f"exit {code}: {last_line(said)!r}; t's sync gets {synced}; new has {regions}")
    return synced != 200 or regions == ["r"]


staged(main)
