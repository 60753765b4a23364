"""If `restore --accept-loss` runs on a slow calendar, resends undo the back office's later writes.

The command takes the floor of the times from its own machine's calendar, here ten minutes slow,
though the backup itself is younger than that. The back office repeats a lost delete, as the
manual says. The tablet's resend is above the floor, so the deleted capture is back.

Right: a resend undoes no write that came after the restore. With CONTROL=1 the calendar is right.
"""

import os

import boots
from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.sync(60)
    rig.cli("backup", "--store", live, new)
    boots.add(tablet, "k", "to be erased"), tablet.sync(60)
    node.delete("r", ["t/k"])
    node.kill()
    calendar = {
        "LD_PRELOAD": boots.faketime_library(),
        "FAKETIME": "+0" if os.environ.get("CONTROL") else "-10m",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    status, text = attempt(rig, "restore", "--store", new, "--accept-loss", **calendar)
    assert status == 0, text
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    node.delete("r", ["t/k"])
    tablet.sync(60), tablet.sync(60)
    found = [boots.found(tablet), boots.found(node, "/v1/regions/r/search")]
    print(f"after the delete, the tablet and the cloud find {found}")
    return any(found)


staged(main)
