"""`cellsync promote` can't promote a live capture once a lost tablet's older one has followed it.

A mislaid tablet and its replacement both capture `pole-17`, and the older capture arrives last.
The operator reads both with `cellsync captures`, and wants the id shared. With the feed's last
cursor the id is skipped, as it is with none.

Right: `promote` takes a live held capture that it names by what the commands give, and skips the
other. With CONTROL=1 the older capture arrives first.
"""

import json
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
    lines = [line for line in said.splitlines() if line.startswith("{")]
    by_note = {json.loads(line)["payload"]: line for line in lines}
    record = "/v1/regions/r/records/t%2Fpole-17"
    for note, status in [("older", 404), ("newer", 200)]:
        (rig.dir / "chosen.jsonl").write_text(by_note[note])
        print(note, attempt(rig, "promote", "--region", "r", "--file", rig.dir / "chosen.jsonl"))
        if status_of(lambda: node.call("GET", record)) != status:
            return True
    return node.call("GET", record)["payload"] != "newer"


staged(main)
