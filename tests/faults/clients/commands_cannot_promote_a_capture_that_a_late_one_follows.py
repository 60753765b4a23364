"""`cellsync promote` can't promote a live capture once a lost tablet's older one has followed it.

A mislaid tablet and its replacement both capture `pole-17`, and the older capture arrives last.
The operator reads both with `cellsync captures`, and wants the id shared. That command gives only
the feed's last cursor, with which the id is skipped, as it is with none.

Right: `promote` takes a live held capture that it names, by a cursor that the commands give, or by
none. With CONTROL=1 the older capture arrives first.
"""

import os
import time

from boots import add
from bucket import attempt, staged, vectors
from rig import status_of


def main(rig, _):
    node = rig.node()
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")

    def tablet(folder):
        token = rig.cli("enroll", "t", "--region", "r", "--replace")
        return rig.tablet_on(folder, node.url, token, ["--manual-sync"])

    first = tablet("first")
    first.sync()
    add(first, "pole-17", "older")
    if os.environ.get("CONTROL"):
        first.sync()
    first.kill()
    time.sleep(3)
    replacement = tablet("replacement")
    replacement.sync()
    add(replacement, "pole-17", "newer")
    replacement.sync()
    replacement.kill()
    tablet("first").sync()

    status, said = attempt(rig, "captures", "--region", "r")
    assert (status, said.count("t/pole-17")) == (0, 2), said
    pages = [node.call("GET", f"/v1/regions/r/captures?limit={limit}") for limit in (1, 2)]
    cursors = [page["next"] for page in pages if page["next"] in said]
    assert cursors, said
    for flags in [[], *(["--cursor", cursor] for cursor in cursors)]:
        print(flags, attempt(rig, "promote", "--region", "r", "t/pole-17", *flags))
    return status_of(lambda: node.call("GET", "/v1/regions/r/records/t%2Fpole-17")) != 200


staged(main)
