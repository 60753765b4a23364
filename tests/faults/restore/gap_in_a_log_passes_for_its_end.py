"""A slot that is missing in the middle of a log passes for the log's end, and the cloud stays open.

The store loses one slot of the control log, and has all the later ones. A node that starts reads up
to the gap. Its cache and the tablets' witnesses name the log's last slot, which is still there, so
nothing closes the cloud. A tablet and an admin key that were revoked in the later slots work again.
The next enrolment is confirmed into the gap, which breaks the chain for good: after that no node
starts.

Right: "A node with a damaged store answers rightly or not at all", and a revocation holds.
"""

import os
import time

from bucket import attempt, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live = rig.dir / "live"
    node = node_on(rig, live)
    base = vectors(3)
    node.upsert("r", ["a", "b"], base[:2])
    tablet, stolen = rig.tablet("t", node.url), rig.tablet("stolen", node.url)
    leaked = node.call("POST", "/v1/keys", {"name": "leaked", "role": "admin"})["key"]
    rig.cli("enroll", "spare", "--region", "r")
    slot = max(live.glob("control/slots/*"))
    rig.cli("revoke", "stolen")
    rig.cli("keys", "revoke", "leaked")
    node.upsert("r", ["secret"], base[2:])
    tablet.sync()
    time.sleep(6)  # the node notes the logs' ends in its cache
    node.process.terminate()
    node.process.wait()

    if not os.environ.get("CONTROL"):
        slot.unlink()
    try:
        node.start()
    except RuntimeError:
        print("the node refuses to start")
        return 0
    status_of(lambda: tablet.sync(5))  # it shows its witness
    status_of(lambda: stolen.sync(5))
    wrongs = {
        "the revoked tablet downloads a later record": status_of(lambda: stolen.ids(base[2])) == 200
        and "secret" in stolen.ids(base[2]),
        "the revoked key deletes a record": status_of(
            lambda: node.call("POST", "/v1/regions/r/changes", {"delete": ["a"]}, key=leaked)
        )
        == 200,
    }
    if attempt(rig, "enroll", "new", "--region", "r", limit_s=20)[0] == 0:
        try:
            node.restart()
        except RuntimeError:
            wrongs["an enrolment is confirmed, and then no node starts"] = True
    seen = [what for what, is_so in wrongs.items() if is_so]
    print("; ".join(seen) or "both revocations hold")
    return bool(seen)


staged(main)
