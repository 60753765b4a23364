"""One delete has two times, and its tablet then lacks, for good, a record that the cloud and every
other tablet have.

A tablet shares `k` in region r, and the back office copies it to region s. The tablet is imaged
anew with its calendar a year behind. It deletes `k`, its folder is copied, and it syncs, which
lifts the delete. It is then moved to s. The copy syncs first, and sends the delete there with its
first time, so it loses. The original is told that s has the delete, and never sends it. But it
still compares receipts with the lifted time, so it hides the record, with nothing pending or
overruled. Needs faketime.

Right: after a sync, the tablet and the cloud agree on `t/k`. Best is that it is gone from both.
"""

import os
import shutil

import numpy as np
from boots import faketime_library
from bucket import staged
from rig import status_of, unit

CONTROL = bool(os.environ.get("CONTROL"))
rng = np.random.default_rng(4)
photo = unit(rng.normal(size=8))


def close(server):
    server.process.terminate()
    server.process.wait()


def set_calendar(tablet, offset):
    """For its next start."""
    library = faketime_library()
    tablet.env |= {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    # A kill would leave faketime's files in /dev/shm.
    tablet.kill = lambda: close(tablet)


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    for region in "rs":
        node.call("PUT", f"/v1/regions/{region}", {"captures": "share"})
        node.upsert(region, [f"{region}{i}" for i in range(20)], unit(rng.normal(size=(20, 8))))
    tablet = rig.tablet("t", node.url)
    tablet.call("POST", "/v1/add", {"records": [{"key": "k", "vector": photo}]})
    tablet.sync(30)
    node.change("s", upsert=[{"id": "t/k", "vector": photo}])

    close(tablet)
    shutil.rmtree(rig.dir / "t")
    set_calendar(tablet, "-365d")
    tablet.start()
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    close(tablet)
    shutil.copytree(rig.dir / "t", rig.dir / "copy")
    tablet.start()
    tablet.sync(30)
    assert status_of(lambda: node.call("GET", "/v1/regions/r/records/t%2Fk")) == 404

    rig.cli("reassign", "t", "--region", "s")
    if not CONTROL:
        copy = rig.tablet_on("copy", node.url, tablet.env["CELLSYNC_TOKEN"], ["--manual-sync"])
        copy.sync(30)
        close(copy)
    tablet.sync(30)
    tablet.restart()
    node.upsert("s", ["later"], unit(rng.normal(size=(1, 8))))
    status = tablet.sync(30)
    assert status["regions"] == ["s"]
    assert "later" in tablet.ids(photo, 100)
    in_cloud = status_of(lambda: node.call("GET", "/v1/regions/s/records/t%2Fk"))
    assert in_cloud in (200, 404)
    on_tablet = "t/k" in tablet.ids(photo, 100)
    facts = {name: status[name] for name in ("pending", "complete", "overruled_writes")}
    print(f"t/k is in the cloud's s: {in_cloud == 200}; on the tablet: {on_tablet}; {facts}")
    return on_tablet != (in_cloud == 200)


staged(main)
