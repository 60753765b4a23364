"""A new tablet has two regions and a `first` filter, and its app calls `sync` with `max_bytes`. The
bytes run out when one region has its first records and the other is still fetching its own. The
second is given up for this sync, but the first goes on giving way to it. So the call moves no more
bytes, and doesn't return until its timeout: 600 s in Python, and never in Rust, where there is none
by default. It then reports a timeout, which also goes into `last_error`, though the link is sound.

Right: the sync ends with `stopped` as soon as its bytes are spent. CONTROL=1 leaves `first` out.
"""

import os
import time

from bucket import staged, vectors
from rig import Refused

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 64, "metric": "cosine"})
    for seed, region in enumerate("ab"):
        rows = enumerate(vectors(4000, 64, seed))
        node.change(
            region,
            upsert=[
                {"id": f"{region}{i}", "vector": v, "payload": {"depot": i % 10}} for i, v in rows
            ],
        )
    device = {"name": "t", "regions": ["a", "b"]} | ({} if CONTROL else {"first": {"depot": 7}})
    token = node.call("POST", "/v1/devices", {"devices": [device]})["tokens"][0]
    for number, max_bytes in enumerate(range(40_000, 200_001, 10_000)):
        tablet = rig.tablet_on(f"t{number}", node.url, token, ["--manual-sync"])
        began, answer = time.monotonic(), "200"
        try:
            tablet.call("POST", "/v1/sync", {"timeout_s": 45, "max_bytes": max_bytes})
        except Refused as refusal:
            answer = str(refusal)
        took, status = time.monotonic() - began, tablet.status()
        tablet.kill()
        if took > 40:
            print(
                f"max_bytes {max_bytes}: {answer} after {took:.0f} s, with "
                f"{status['received_bytes']} bytes received"
            )
            return 1
    print("17 bounded syncs each ended at once")
    return None


staged(main)
