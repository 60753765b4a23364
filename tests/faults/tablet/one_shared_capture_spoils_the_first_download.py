"""A tablet with a `first` filter syncs one capture to an empty region that shares, as regions do by
default. The region is then imported. That was once an ordinary step, as the tablet's version wasn't
empty: `first` was ignored, and answers said `complete: true` until its last byte.

Right: as for an empty region. CONTROL=1 makes no capture. CASE=bundle seeds the tablet instead.
"""

import json
import os

import numpy as np
from bucket import staged, vectors
from rig import status_of

RECORDS, URGENT, DIM = 20_000, 100, 384


def main(rig, _):
    node, base = rig.node(), vectors(RECORDS, DIM)
    node.call("PUT", "/v1/collection", {"dim": DIM})
    node.call("PUT", "/v1/regions/r", {"captures": "share"})
    token = rig.cli("enroll", "t", "--region", "r", "--first", '{"depot": 7}')
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    if not os.environ.get("CONTROL"):
        tablet.add(vectors(1, DIM, seed=2))
    tablet.sync(), tablet.sync()
    np.save(rig.dir / "base.npy", base)
    depots = (json.dumps({"depot": 7 if at < URGENT else 1}) for at in range(RECORDS))
    (payloads := rig.dir / "payloads.jsonl").write_text("\n".join(depots) + "\n")
    rig.cli("import", "--region", "r", rig.dir / "base.npy", "--payloads", payloads)
    if os.environ.get("CASE") == "bundle":
        rig.cli("bundle", "--region", "r", rig.dir / "bundle")
        tablet.args += ["--seed", str(rig.dir / "bundle")]
        tablet.restart()
        print("after seeding it has", count := tablet.status()["count"])
        return count < RECORDS
    assert status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 4_500_000})) == 504
    urgent = tablet.call("POST", "/v1/count", {"filter": {"depot": 7}})["count"]
    print(f"it has {urgent} of {URGENT} first records; complete: {tablet.status()['complete']}")
    return urgent < URGENT


staged(main)
