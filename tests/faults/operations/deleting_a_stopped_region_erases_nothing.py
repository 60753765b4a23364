"""A region loses its blobs, no backup has them, and it stops, as documented. The operator moves
its tablet, and deletes the region in order to import it anew. The deletion exits with 0, and the
region leaves the status.

But that deletion is never published. 50 days later the store still has the region's captures, and
`verify` and an import under that name fail. So does every restore of a later backup, even with
--accept-loss, though the nightly update exits with 0. Needs faketime.

Right: a confirmed deletion frees the name and erases the records, since it needs none of them. Or
else it is refused. With CONTROL=1 no blob is lost.
"""

import os
import shutil
import time

import numpy as np
from boots import close, faketime_library
from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    store, clock = rig.dir / "store", rig.dir / "clock"
    clock.write_text("+0\n")
    rig.env |= {"LD_PRELOAD": faketime_library(), "FAKETIME_TIMESTAMP_FILE": str(clock)}
    rig.env |= {"FAKETIME_NO_CACHE": "1", "FAKETIME_DISABLE_SHM": "1"}
    node = node_on(rig, store)
    node.call("PUT", "/v1/collection", {"dim": 32})
    rig.load("r", vectors(500)), node.upsert("other", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.add(vectors(1), payload="erase-this")
    tablet.sync(60), tablet.kill(), close(node)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(store / "published/r/blobs")
    shutil.rmtree(node.args[5])
    node.start()

    rig.cli("reassign", "t", "--region", "other")
    status, said = attempt(rig, "region", "r", "--delete")
    print(f"the deletion exits with {status} {said}")
    if status:
        return False
    for day in [*range(5, 46, 5), 47, 48, 49, 50]:
        (rig.dir / "next").write_text(f"+{day * 86400}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(1.5)
        status_of(lambda: node.call("GET", "/healthz", timeout=5))
    files = (it for it in store.rglob("*") if it.is_file())
    left = [str(it.relative_to(store)) for it in files if b"erase-this" in it.read_bytes()]
    print(f"50 days later its capture is in {left}")
    np.save(rig.dir / "anew.npy", vectors(500))
    nightly, copy = rig.dir / "nightly", rig.dir / "live-2"
    attempt(rig, "backup", "--store", store, nightly)
    commands = [
        ["verify"],
        ["import", "--region", "r", rig.dir / "anew.npy"],
        ["backup", "--store", store, nightly],
        ["backup", "--store", nightly, copy],
        ["restore", "--store", copy, "--accept-loss"],
    ]
    outcomes = [attempt(rig, *command) for command in commands]
    for command, (status, said) in zip(commands, outcomes, strict=True):
        print(f"{command[0]} exits with {status}: {last_line(said)}")
    return bool(left) or any(status != 0 for status, _ in outcomes)


staged(main)
