"""A region grows by a fifth, and then loses a record. The tablet has twice the growth free.

Release 0.5.0 takes both. Now each sync is refused, and the deleted record is still returned.

Right: the tablet gets the delete. With CONTROL=1 it has a whole index free.
"""

import shutil
import subprocess

from bucket import staged, vectors
from rig import status_of
from steps import CONTROL, enter_own_mounts

RECORDS, DIM = 8000, 384


def main(rig, _):
    (disk := rig.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("r", vectors(RECORDS, DIM))
        token = rig.cli("enroll", "t", "--region", "r")
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        tablet.sync(), tablet.settle()
        room = int(shutil.disk_usage(disk).used * (1 if CONTROL else 0.4))
        (disk / "other apps").write_bytes(bytes(shutil.disk_usage(disk).free - room))
        node.upsert("r", [f"n{n}" for n in range(RECORDS // 5)], vectors(RECORDS // 5, DIM, seed=3))
        node.delete("r", ["7"])
        answers = [status_of(lambda: tablet.sync(60)) for _ in range(2)]
        is_returned = status_of(lambda: tablet.call("GET", "/v1/records/7")) == 200
        print(f"the syncs got {answers}; it returns the deleted record: {is_returned}")
        return is_returned
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


enter_own_mounts()
staged(main)
