"""The audit lacks what a closed cloud has revoked or wiped, and later gives it the wrong time.

The entry appears only when the cloud opens, which may be days later, and bears that time.

Right: the audit "lists every admin write, with its time". CONTROL=1 wipes once the cloud is open.
"""

import os
import shutil
import time
from datetime import datetime

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, snapshot, later = (rig.dir / it for it in ("live", "snapshot", "later"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    node.upsert("r", ["b"], vectors(1))
    tablet.sync(30)
    node.kill()
    live.rename(later)
    snapshot.rename(live)
    node.start()
    assert status_of(lambda: tablet.sync(3)) != 200

    def restore():
        node.kill()
        time.sleep(3)
        rig.cli("restore", "--store", live, "--lost-store", later)
        node.start()

    def lateness():
        entries = node.call("GET", "/v1/audit")["entries"]
        times = [entry["time"] for entry in entries if entry["action"] == "wipe"]
        return [round(datetime.fromisoformat(it).timestamp() - confirmed, 1) for it in times]

    if os.environ.get("CONTROL"):
        restore()
    rig.cli("revoke", "t", "--wipe")
    confirmed = time.time()
    at_once = lateness()
    if not os.environ.get("CONTROL"):
        restore()
    in_the_end = lateness()
    print(f"seconds from the wipe's answer to its entries: {at_once}, and later {in_the_end}")
    return any(len(found) != 1 or found[0] > 1 for found in (at_once, in_the_end))


staged(main)
