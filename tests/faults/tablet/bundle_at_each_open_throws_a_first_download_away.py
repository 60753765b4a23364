"""An app that names its bundle at every open never ends the download of an import that came after
that bundle.

A tablet is seeded while its region has three records. The region is then imported, so the tablet
gives up its version and begins a first download. At the next open it has no version, and the bundle
is as new as the last that it named. So it installs the bundle again, which removes all that it has
downloaded, and starts anew.

Right: "A device skips the bundle if its own copy of the region is as new", and a download resumes
after a restart. So three visits that each carry two thirds of the region end it. With CONTROL=1
only the first open names the bundle.
"""

import os

import numpy as np
from bucket import staged, vectors
from rig import status_of

RECORDS, DIM, VISIT_BYTES = 50_000, 384, 17_000_000


def main(rig, _):
    node = rig.node()
    rig.load("elsewhere", vectors(RECORDS, DIM, seed=1))
    node.upsert("r", ["a", "b", "c"], vectors(3, DIM, seed=2))
    rig.cli("retrain")
    rig.cli("bundle", "--region", "r", rig.dir / "bundle")
    tablet = rig.tablet("t", node.url, flags=["--manual-sync", "--seed", rig.dir / "bundle"])
    tablet.sync()
    if os.environ.get("CONTROL"):
        at = tablet.args.index("--seed")
        del tablet.args[at : at + 2]
    np.save(rig.dir / "base.npy", vectors(RECORDS, DIM))
    rig.cli("import", "--region", "r", rig.dir / "base.npy")
    counts = []
    for _ in range(3):
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": VISIT_BYTES}))
        counts.append(tablet.status()["count"])
        tablet.restart()
        counts.append(tablet.status()["count"])
    print(f"after each visit and each open it has {counts} of {RECORDS + 3} records")
    return counts[-1] < RECORDS


staged(main)
