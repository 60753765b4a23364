"""A tablet is enrolled with a `first` filter before its region is imported, which the cloud allows,
and it connects once. Then the region is imported. The tablet holds the empty version. If it took
the import as one ordinary step, it would ignore `first`, and answer with no hits and
`complete: true` until the last byte. For 2M records at 200 kbps that is over half a day of link.

With CASE=reimport the region has had records, which were deleted. With CASE=bundle the tablet has
uploaded one capture to the empty region, and is then given the region's bundle.

Right: a tablet with no record of a region gets it as a first download does: its `first` records
come before the rest, and it doesn't say that an empty answer is complete. CONTROL=1 has the tablet
connect only after the import.
"""

import json
import os

import numpy as np
from bucket import staged, vectors
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))
CASE = os.environ.get("CASE")
RECORDS, URGENT, DIM = 20_000, 100, 384


def main(rig, _):
    node, base = rig.node(), vectors(RECORDS, DIM)
    node.call("PUT", "/v1/collection", {"dim": DIM})
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    token = rig.cli("enroll", "t", "--region", "r", "--first", '{"depot": 7}')
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    if CASE == "reimport" and not CONTROL:
        old = [f"old-{at}" for at in range(1000)]
        node.upsert("r", old, vectors(len(old), DIM, seed=1))
        tablet.sync()
        node.delete("r", old)
    if CASE == "bundle":
        tablet.add(vectors(1, DIM, seed=2))
    if not CONTROL:
        tablet.sync()

    np.save(rig.dir / "base.npy", base)
    depots = (json.dumps({"depot": 7 if at < URGENT else 1}) for at in range(RECORDS))
    (rig.dir / "payloads.jsonl").write_text("\n".join(depots) + "\n")
    files = rig.dir / "base.npy", "--payloads", rig.dir / "payloads.jsonl"
    rig.cli("import", "--region", "r", *files)

    if CASE == "bundle":
        rig.cli("bundle", "--region", "r", rig.dir / "bundle")
        tablet.args += ["--seed", str(rig.dir / "bundle")]
        tablet.restart()
        status = tablet.status()
        print("after seeding:", {key: status[key] for key in ("count", "complete", "last_error")})
        return status["count"] < RECORDS

    # Half of the region, and a hundred times what the urgent records take.
    assert status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 4_500_000})) == 504
    answer, status = tablet.search(base[0]), tablet.status()
    urgent = tablet.call("POST", "/v1/count", {"filter": {"depot": 7}})["count"]
    print(
        f"after {status['received_bytes'] / 1e6:.1f} MB the tablet has {urgent} of its {URGENT} "
        f"first records; a search has {len(answer['hits'])} hits, complete: {answer['complete']}"
    )
    assert tablet.sync()["count"] == RECORDS
    return urgent < URGENT or answer["complete"]


staged(main)
