"""A tablet of 0.3.0 has shared 6,000 captures, and the back office has deleted one. It is in
step and is upgraded. It then takes no version before it has read all its receipts again, so one
delete needs dozens of syncs of 10 KB. No capture was ever held, and nothing was rolled back.
Needs CELLSYNC_0_3_0_BIN.

Right: a few small syncs bring one delete to a tablet that was in step. With CONTROL=1 the back
office has deleted no capture.
"""

import os

from boots import close
from bucket import node_on, staged, vectors
from rig import Tablet, binary, status_of

RECORD = vectors(1)


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.call("PUT", "/v1/regions/r", {"captures": "share"})
    node.upsert("r", ["a"], RECORD)
    token = rig.cli("enroll", "t", "--region", "r")
    env = os.environ | {"CELLSYNC_TOKEN": token, "CELLSYNC_LOCAL_KEY": node.key}
    args = ["device", "--dir", rig.dir / "t", "--cloud", node.url, "--manual-sync"]
    tablet = Tablet(args, env, node.key, rig.dir / "t.log")
    tablet.args[0] = os.environ["CELLSYNC_0_3_0_BIN"]
    rig.servers.append(tablet)
    tablet.start()
    for day in range(1, 21):
        ids = tablet.add(vectors(300, seed=day))
        tablet.sync()
    if not os.environ.get("CONTROL"):
        node.delete("r", ids[:1])
    tablet.sync(), close(tablet)
    tablet.args[0] = binary()
    tablet.start()

    node.delete("r", ["a"])
    syncs = 0
    while "a" in tablet.ids(RECORD[0]) and syncs < 100:
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 10_240, "timeout_s": 30}))
        syncs += 1
    print(f"the delete took {syncs} syncs")
    return syncs > 3


staged(main)
