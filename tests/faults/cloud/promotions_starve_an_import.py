"""An import of new ids never gets in while the back office's job promotes captures in that region.

There is no fault. The bucket takes 20 ms for a read and 40 ms for a write, as S3 does. The cloud
has tablets in 300 regions, whose logs an import reads between its check and its commit. The
manual's job works through the feed, and promotes one capture of each page. Meanwhile `cellsync
import` brings 2,000 records with other ids. An import is refused if any upsert was logged after its
check, and a promotion counts as one. From its second try the import holds back the region's
changes, but promotions don't pass through that gate. So each try fails with 503, "r keeps changing
while the import is checked". Steady upserts in place of the promotions don't do that.

Right: the import ends well while the job is still running.
"""

import os
import threading
import time

import numpy as np
from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of

REGIONS, LIMIT_S = 300, 120


def main(rig, bucket):
    node = node_on(rig, "s3://b/p")
    node.upsert("r", ["first"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    tablet.add(vectors(15_000, seed=1))
    tablet.sync()
    for at in range(1, REGIONS):
        node.call("PUT", f"/v1/regions/r{at}", {"captures": "hold"})
    node.call(
        "POST",
        "/v1/devices",
        {"devices": [{"name": f"t{at}", "regions": [f"r{at}"]} for at in range(1, REGIONS)]},
    )
    np.save(rig.dir / "new.npy", vectors(2000, seed=2))
    bucket.hook = lambda call: time.sleep(0.02 if call.method == "GET" else 0.04)
    is_over, writes = threading.Event(), []

    def review():
        after = ""
        while (
            not is_over.is_set()
            and (page := node.call("GET", f"/v1/regions/r/captures?limit=10{after}"))["captures"]
        ):
            capture, after = page["captures"][0], f"&after={page['next']}"
            if os.environ.get("CONTROL"):
                write = "changes", {"upsert": [{"id": capture["id"], "vector": capture["vector"]}]}
            else:
                write = "promote", {"ids": [capture["id"]], "cursor": page["next"]}
            writes.append(
                status_of(lambda: node.call("POST", f"/v1/regions/r/{write[0]}", write[1]))
            )

    job = threading.Thread(target=review, daemon=True)
    job.start()
    time.sleep(2)
    began = time.monotonic()
    code, said = attempt(rig, "import", "--region", "r", "new.npy", limit_s=LIMIT_S)
    took = time.monotonic() - began
    assert job.is_alive(), "the job ended too soon"
    is_over.set()
    job.join()
    outcome = "was still trying" if code is None else f"exited {code}"
    print(
        f"beside {writes.count(200)} small writes, the import {outcome} after {took:.0f} s: "
        f"{last_line(said)}"
    )
    return code != 0


staged(main)
