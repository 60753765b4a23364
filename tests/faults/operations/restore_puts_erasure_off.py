"""After a restore, a deleted record stays in the store past its 46 days.

After a backup, a tablet shares a capture. The back office rolls an unrelated mistake back, and then
deletes the capture. 22 days later the backup is restored with the lost store. The restored store
publishes the capture and its delete anew, and dates that pack from the restore. So the payload
stays until day 53. The days pass by libfaketime.

Right: a deleted record's bytes leave the store within 46 days. CONTROL=1 leaves the restore out.
"""

import os
import time

from boots import faketime_library
from bucket import node_on, staged, vectors
from rig import status_of

SECRET = "the-name-of-a-person"


def main(rig, _):
    store, copy, day = rig.dir / "live", rig.dir / "live-2", 0.0

    def pass_days(days):
        nonlocal day
        for _ in range(int(2 * days)):
            day += 0.5
            (rig.dir / "draft").write_text(f"+{int(day * 86400)}\n")
            (rig.dir / "draft").replace(rig.dir / "time")
            status_of(lambda: node.call("GET", "/healthz"))
            time.sleep(0.4)

    (rig.dir / "time").write_text("+0\n")
    rig.env |= {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "time"),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = node_on(rig, store)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", store, copy)
    ids = tablet.add(vectors(1, seed=1), payload=SECRET)
    tablet.sync(30)
    tablet.kill()
    rig.cli("rollback", "--region", "r", node.change("r", delete=["a"]) - 1)
    node.delete("r", ids)
    pass_days(22)
    if not os.environ.get("CONTROL"):
        node.kill()
        rig.cli("restore", "--store", copy, "--lost-store", store)
        store, node = copy, node_on(rig, copy)
    pass_days(27)
    time.sleep(3)
    node.kill()
    left = [it for it in store.rglob("*") if it.is_file() and SECRET.encode() in it.read_bytes()]
    print(f"{day} days after the delete, {len(left)} objects have the payload")
    return bool(left)


staged(main)
