"""A tablet has been reassigned to 400 regions in turn, whose names have 60 bytes. Every reply names
them all, so a survey no longer fits a sync of 10 KB, and nothing is sent before it.

Right: a few such syncs upload a capture.
"""

import os

from bucket import staged, vectors
from rig import status_of

MOVES = 10 if os.environ.get("CONTROL") else 400


def main(rig, _):
    node = rig.node()
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    for region in [f"{number:060}" for number in range(MOVES)] + ["r"]:
        node.call("PUT", f"/v1/regions/{region}", {"captures": "hold"})
        node.call("PUT", "/v1/devices/t", {"regions": [region]})
    tablet.sync(), tablet.restart()
    tablet.add(vectors(1, seed=1))
    for _ in range(10):
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 10_240, "timeout_s": 30}))
    pending = tablet.status()["pending"]
    print(f"pending: {pending}")
    return pending > 0


staged(main)
