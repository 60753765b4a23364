"""The office imports a region again. A tablet with a little over one index free gives up its
version and its records for it, and loses its link. Offline it makes captures, within their room.

Back online, every sync is refused with 507, also after a restart. The tablet has a small part of
its region for good. Release 0.5.0 couldn't catch up either, but kept its whole old version.

Right: the tablet has a whole version, old or new. With CONTROL=1 it makes no captures.
"""

import shutil
import subprocess
import time
from functools import partial

import numpy as np
from bucket import staged, vectors
from rig import status_of
from steps import CONTROL, enter_own_mounts

RECORDS, CAPTURES, DIM = 8000, 1450, 384


def main(rig, _):
    (disk := rig.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("r", vectors(RECORDS, DIM))
        node.call("PUT", "/v1/regions/r", {"captures": "hold"})
        token = rig.cli("enroll", "t", "--region", "r")
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        whole = tablet.sync()["received_bytes"]
        tablet.settle()
        room = int(shutil.disk_usage(disk).used * 1.2)
        (disk / "other apps").write_bytes(bytes(shutil.disk_usage(disk).free - room))
        np.save(rig.dir / "new.npy", vectors(RECORDS, DIM, seed=1))
        rig.cli("import", "--region", "r", rig.dir / "new.npy", "--overwrite")
        assert status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": whole // 4})) != 200
        own = [] if CONTROL else np.split(vectors(CAPTURES, DIM, seed=5), CAPTURES // 50)
        # They fill the disk to its last few pages, so upkeep's timing decides about the last calls.
        saved = sum(len(some) for some in own if status_of(partial(tablet.add, some)) == 200)
        assert CONTROL or saved > 0.8 * CAPTURES, saved
        # Upkeep takes its room too, but stays busy if its last flush doesn't fit.
        for _ in range(50):
            time.sleep(0.2 * tablet.status()["busy"])
        answers = [status_of(lambda: tablet.sync(60)) for _ in range(2)]
        tablet.restart()
        answers.append(status_of(lambda: tablet.sync(60)))
        count = tablet.call("POST", "/v1/count", {})["count"] - saved
        print(f"after {saved} captures the syncs got {answers}, and left {count} of {RECORDS}")
        return count < RECORDS
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


enter_own_mounts()
staged(main)
