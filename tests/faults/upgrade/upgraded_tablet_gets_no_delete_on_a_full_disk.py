"""A tablet of 0.3.0 has shared 60,000 captures, and the back office has deleted one. It is in
step and is upgraded, and its disk fills. It now wants all its receipts again before any version,
and those don't fit the reserve, so a step of one delete never arrives. Needs CELLSYNC_0_3_0_BIN
and the right to mount a tmpfs.

Right (promise 5): a full tablet takes 85 KB of the cloud's changes, so that deletes reach it.
With CONTROL=1 the back office has deleted no capture.
"""

import contextlib
import os
import subprocess

from boots import close
from bucket import node_on, staged, vectors
from rig import Refused, Tablet, binary

RECORD = vectors(1)


def play(rig, disk):
    node = node_on(rig, rig.dir / "store")
    node.call("PUT", "/v1/regions/r", {"captures": "share"})
    node.upsert("r", ["a"], RECORD)
    token = rig.cli("enroll", "t", "--region", "r")
    env = os.environ | {"CELLSYNC_TOKEN": token, "CELLSYNC_LOCAL_KEY": node.key}
    args = ["device", "--dir", disk / "t", "--cloud", node.url, "--manual-sync"]
    tablet = Tablet(args, env, node.key, rig.dir / "t.log")
    tablet.args[0] = os.environ["CELLSYNC_0_3_0_BIN"]
    rig.servers.append(tablet)
    tablet.start()
    for day in range(1, 41):
        ids = tablet.add(vectors(1500, seed=day))
        tablet.sync()
    if not os.environ.get("CONTROL"):
        node.delete("r", ids[:1])
    tablet.sync(), tablet.settle(), close(tablet)
    tablet.args[0] = binary()
    tablet.start(), tablet.settle()
    with contextlib.suppress(OSError), (disk / "photos").open("wb", 0) as file:
        while True:
            file.write(bytes(4096))

    node.delete("r", ["a"])
    for _ in range(8):
        try:
            tablet.sync(20)
            outcome = "in step"
        except Refused as refusal:
            outcome = refusal
    is_found = "a" in tablet.ids(RECORD[0])
    print(f"the eighth sync: {outcome}; the deleted record is found: {is_found}")
    return is_found


def main(rig, _):
    disk = rig.dir / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", disk], check=True)
    try:
        return play(rig, disk)
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


staged(main)
