"""A second reassignment silently cancels `--drop-first`, and the tablet searches the old region,
frozen.

A tablet has region "secret", and is offline. The operator moves it to "b" with --drop-first, as it
must no longer read "secret". Before it reconnects, the operator also gives it "c". A record of
"secret" is deleted. The tablet then syncs several times, on a link that carries only a part of the
new regions. It goes on returning all of "secret", the deleted record included, as its token can't
follow that region.

Right: at its first contact the tablet drops "secret", as it does without the second reassignment.
"""

import os

import numpy as np
from bucket import staged
from rig import status_of, unit


def main(rig, _bucket) -> bool:
    node, random = rig.node(), np.random.default_rng(1)
    node.call("PUT", "/v1/collection", {"dim": 64, "metric": "cosine"})
    secret = unit(random.standard_normal((500, 64)))
    rig.load("secret", secret)
    for region in "bc":
        rig.load(region, unit(random.standard_normal((20_000, 64))))
    tablet = rig.tablet("t", node.url, "secret")
    tablet.sync()
    assert tablet.ids(secret[7], 1) == ["7"]

    rig.cli("reassign", "t", "--region", "b", "--drop-first")
    if not os.environ.get("CONTROL"):
        rig.cli("reassign", "t", "--region", "b", "--region", "c")
    node.change("secret", delete=["7"])
    for _ in range(3):
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 100_000, "timeout_s": 20}))
    assert "b" in tablet.status()["regions"], "the tablet has not heard of its new regions"

    hits = [
        hit["id"] for hit in tablet.search(secret[7], 1000)["hits"] if hit["region"] == "secret"
    ]
    print(
        f"after three syncs the tablet returns {len(hits)} records of the dropped region; the "
        f"deleted one: {'7' in hits}"
    )
    return bool(hits)


staged(main)
