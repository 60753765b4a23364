"""A read that meets a missing blob gets 500, though the node makes the blob again a moment later.

The blobs of a region's newest version are removed, and the node restarts. The read only starts
the repair, and answers 500 "... is no longer kept", with no Retry-After.

Right: a valid request is answered, or gets 429 or 503. CONTROL=1 removes nothing.
"""

import os
import time

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    node, blobs = node_on(rig, rig.dir / "live"), rig.dir / "live/published/r/blobs"

    def search():
        body = {"vector": vectors(1)[0]}
        return status_of(lambda: node.call("POST", "/v1/regions/r/search", body))

    node.upsert("r", ["a"], vectors(1))
    node.call("GET", "/v1/regions/r/records/a")
    earlier = set(blobs.iterdir())
    node.upsert("r", ["b"], vectors(1, seed=1))
    node.call("GET", "/v1/regions/r/records/b")
    node.kill()
    for blob in () if os.environ.get("CONTROL") else set(blobs.iterdir()) - earlier:
        blob.unlink()
    node.start()
    statuses = [search()]
    while statuses[-1] != 200 and len(statuses) < 200:
        time.sleep(0.2)
        statuses.append(search())
    print(f"searches got {statuses}")
    return statuses[-1] != 200 or bool(set(statuses) - {200, 429, 503})


staged(main)
