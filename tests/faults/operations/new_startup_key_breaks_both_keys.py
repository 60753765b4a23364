"""A node with a new `CELLSYNC_ADMIN_KEY` refuses its own key for other nodes' regions, and theirs
for its own.

operations.md: "If every key is lost, start a node with a new CELLSYNC_ADMIN_KEY." Beside a running
node, a request that is relayed to a region's writer is judged again there, by that node's start-up
key. So the new key gets 401 "wrong or revoked" at the node that was started with it. So does the
old key at the old node, which stops jobs that have it.

Right: the new key reads and writes every region at the new node, and the old one at the old node.
"""

import os
import secrets
import time

from bucket import node_on, staged, vectors
from rig import status_of

REGIONS = [f"r{at}" for at in range(16)]


def main(rig, _):
    old = node_on(rig, rig.dir / "live")
    for region in REGIONS:
        old.upsert(region, ["a"], vectors(1))
    if not os.environ.get("CONTROL"):
        rig.env["CELLSYNC_ADMIN_KEY"] = secrets.token_hex(24)
    new = node_on(rig, rig.dir / "live")
    time.sleep(5)
    refused = [
        sum(status_of(lambda: node.upsert(region, ["b"], vectors(1))) == 401 for region in REGIONS)
        for node in (new, old)
    ]
    print(
        f"of {len(REGIONS)} regions, {refused[0]} refuse the new key and {refused[1]} the old one"
    )
    return any(refused)


staged(main)
