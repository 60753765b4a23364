"""The cache disk of one node of three hangs, and its regions take changes of 2,500 records. Needs
root, for a loop mount.

That begins a bulk load, whose next publishes wait for their optional copies on that disk. The node
answers 200 at /healthz, and keeps its regions. So their reads and syncs stall, also at sound nodes,
until the watchdog starts the publish again after a minute.

Right: nothing is assumed of a node's disk. The publish does without its copies, or the other nodes
take over within seconds.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from bucket import staged, vectors
from rig import status_of

REGIONS = [f"r{i}" for i in range(18)]


def check(rig, disk):
    nodes = sick, well, _ = rig.node(), rig.node(), rig.node()
    time.sleep(4)
    for region in REGIONS:
        well.upsert(region, ["a"], vectors(1))
    token = rig.cli("enroll", "t", *[word for region in REGIONS for word in ("--region", region)])
    tablet = rig.tablet_on("t", ",".join(node.url for node in nodes), token, ["--manual-sync"])
    if not os.environ.get("CONTROL"):
        subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    records = [
        {"id": f"x{at}", "vector": vector} for at, vector in enumerate(vectors(2500, seed=1))
    ]
    for region in REGIONS:  # so that the sick node writes some
        well.change(region, upsert=records)
        well.call("GET", f"/v1/regions/{region}", timeout=30)
    tablet.sync(60)

    list(ThreadPoolExecutor(len(REGIONS)).map(lambda region: well.delete(region, ["a"]), REGIONS))
    began = time.monotonic()
    sync = status_of(lambda: tablet.sync(100))
    took, health = (
        time.monotonic() - began,
        status_of(lambda: sick.call("GET", "/healthz", timeout=5)),
    )
    print(
        f"a sync of 18 deletes, with all three URLs, answers {sync} after {took:.0f} s; the sick "
        f"node's /healthz answers {health}"
    )
    return sync != 200 or took > 12


def main(rig, _):
    image, disk = rig.dir / "image", rig.dir / "node0"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "600M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    assert os.path.ismount(disk)
    try:
        return check(rig, disk)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], capture_output=True)
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", disk], check=True)


staged(main)
