"""Step 3 with --drill and then without it exits 0, and leaves every tablet revoked.

The operator rehearses on `live-2`, tries a delete there, and then runs the same command for real.
It reports success, and removes the mark of a drill. But the drill's revocations and its delete
count as later than all of the lost store. No tablet can sync, and a live record is gone.

Right: a real restore refuses a drill's copy, as it does one that is given as the lost store.
CONTROL=1 rehearses on another copy.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, nightly, new = (rig.dir / name for name in ("live", "nightly", "live-2"))
    drill = rig.dir / "drill" if os.environ.get("CONTROL") else new
    node = node_on(rig, live)
    node.upsert("r", ["a", "b"], vectors(2))
    token = rig.cli("enroll", "t", "--region", "r")
    rig.cli("backup", "--store", live, nightly)

    for copy in {new, drill}:
        rig.cli("backup", "--store", nightly, copy)
    rig.cli("restore", "--store", drill, "--lost-store", live, "--drill")
    rehearsal = node_on(rig, drill)
    rehearsal.delete("r", ["a"])
    rehearsal.kill()

    node.kill()
    status, said = attempt(rig, "restore", "--store", new, "--lost-store", live)
    if status:
        print(f"the restore stops: {last_line(said)}")
        assert drill == new
        return False
    print(said)
    node = node_on(rig, new)
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    status_of(lambda: tablet.sync(30))
    is_revoked = tablet.status()["revoked"]
    read = status_of(lambda: node.call("GET", "/v1/regions/r/records/a"))
    print(f"the tablet is revoked: {is_revoked}; the live cloud's record answers {read}")
    return is_revoked or read != 200


staged(main)
