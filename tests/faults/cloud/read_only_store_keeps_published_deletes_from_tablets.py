"""The back office deletes a record while a tablet is offline, and the cloud publishes that. Then
the bucket begins to refuse writes, as a full or frozen one does, and goes on answering reads. The
tablet returns. Every poll of its gets 503, and it goes on finding the deleted record for as long as
the bucket stays so. A new tablet downloads that same version whole from the same node meanwhile.

The cause: a poll is answered with a pack only after the node has stored that pack
(`store_pack` in crates/publisher/src/merged_packs.rs), even if it is just one published version's.
`decide` in steps.rs falls back to a comparison only when the error is damage.

Right: a tablet reaches the newest published version while the store can be read.
CONTROL=1 leaves the bucket writable.
"""

import os
import time

from bucket import error, node_on, staged, vectors
from rig import Refused

CONTROL = bool(os.environ.get("CONTROL"))
PATIENCE_S = int(os.environ.get("PATIENCE_S", 20))


def main(rig, bucket):
    node, base = node_on(rig, "s3://bucket/live"), vectors(1000)
    node.upsert("r", [f"x{at}" for at in range(len(base))], base)
    returning, new = rig.tablet("returning", node.url), rig.tablet("new", node.url)
    returning.sync()
    version = node.change("r", delete=["x0"])
    assert node.call("GET", "/v1/regions/r")["count"] == len(base) - 1  # so it is published

    refused = []

    def refuse_writes(call):
        if call.method in ("PUT", "POST", "DELETE"):
            refused.append(call.name)
            return error(403, "AccessDenied")
        return None

    if not CONTROL:
        bucket.hook = refuse_writes
    assert new.sync(PATIENCE_S)["versions"] == {"r": version}
    print(f"a new tablet has downloaded version {version}")
    began = time.monotonic()
    try:
        returning.sync(PATIENCE_S)
    except Refused as refusal:
        print(f"the returning tablet's sync fails: {refusal}")
    is_found = "x0" in returning.ids(base[0])
    print(
        f"after {time.monotonic() - began:.0f} s it has {returning.status()['versions']}, and "
        f"{'still finds' if is_found else 'no longer finds'} the deleted record; "
        f"{sum('/packs/' in name for name in refused)} writes of a pack were refused"
    )
    return is_found


staged(main)
