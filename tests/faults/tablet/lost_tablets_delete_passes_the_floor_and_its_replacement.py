"""A tablet deletes a capture offline and is mislaid. Its replacement corrects that capture, and
the cloud confirms it. The cloud goes back to a backup with `--accept-loss`, and the back office
repeats a delete of another of the name's captures. The mislaid tablet syncs first. Its delete
is lifted over the floor, and ends the later correction that the replacement sends again. All
calendars are right.

Right: with right calendars, a lost tablet's old writes don't beat its replacement's.
"""

import os

from boots import add, close, delete, found
from bucket import node_on, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "new"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    lost = rig.tablet_on("lost", node.url, token, ["--manual-sync"])
    add(lost, "k", "old"), add(lost, "other", "rejected"), lost.sync()
    rig.cli("backup", "--store", live, new)
    delete(lost, "k"), close(lost)
    spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
    spare.sync()
    delete(spare, "k"), add(spare, "k", "new"), spare.sync()
    close(node)
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start(), lost.start()
    node.change("r", delete=["t/other"])
    for tablet in [spare, lost, spare] if CONTROL else [lost, spare]:
        tablet.sync()
    here, there = found(spare), found(node, "/v1/regions/r/search")
    print(f"the replacement finds {here}, and the cloud {there}")
    return not here == there == {"t/k": "new"}


staged(main)
