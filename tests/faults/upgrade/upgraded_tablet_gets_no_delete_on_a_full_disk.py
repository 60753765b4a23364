"""A tablet of 0.3.0 has shared 60,000 captures, and the back office has deleted one. It is in
step and is upgraded, and its disk fills. It now wants all its receipts again before any version,
and those don't fit the reserve, so a step of one delete never arrives. Needs the right to mount a
tmpfs.

Right (promise 5): a full tablet takes 85 KB of the cloud's changes, so that deletes reach it.
"""

import contextlib
import shutil
import subprocess

from boots import close
from bucket import staged, vectors
from frozen import add_many, old_tablet, thaw
from rig import Refused

RECORD = vectors(1)


def past(rig):
    node = rig.node()
    node.call("PUT", "/v1/regions/r", {"captures": "share"})
    node.upsert("r", ["a"], RECORD)
    tablet = old_tablet(rig, node, "0.3.0")
    ids = add_many(tablet, 60_000, vectors(4, seed=1))
    tablet.sync()
    node.delete("r", [ids[-1500]])
    tablet.sync(), tablet.settle(), close(tablet)


def play(rig, thawed, disk):
    shutil.move(rig.dir / "t", disk / "t")
    node = rig.node()
    tablet = thawed.tablet(node, folder="disk/t")
    tablet.settle()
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
    thawed, disk = thaw(rig, past), rig.dir / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", disk], check=True)
    try:
        return play(rig, thawed, disk)
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


staged(main)
