"""The office imports a region again. A tablet with a little over one index free begins to sync, and
its link ends after a tenth of the download.

The tablet has already removed all its old records to make room, so it goes into the field with
next to nothing to search. Release 0.5.0 kept its whole version.

Right: "Sync may be delayed or refused under load. It never leaves a device unable to search", and a
search answers from a complete version. With CONTROL=1 the tablet has room for four indexes.
"""

import shutil
import subprocess

import numpy as np
from bucket import staged, vectors
from rig import status_of
from steps import CONTROL, enter_own_mounts

RECORDS, DIM = 10_000, 384


def main(rig, _):
    (disk := rig.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("r", vectors(RECORDS, DIM))
        token = rig.cli("enroll", "t", "--region", "r")
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        whole = tablet.sync()["received_bytes"]
        tablet.settle()
        index = shutil.disk_usage(disk).used
        room = int(index * (4 if CONTROL else 1.2))
        (disk / "other apps").write_bytes(bytes(shutil.disk_usage(disk).free - room))
        np.save(rig.dir / "new.npy", vectors(RECORDS, DIM, seed=1))
        rig.cli("import", "--region", "r", rig.dir / "new.npy", "--overwrite")
        fewest, answers = RECORDS, []
        for _ in range(3):
            visit = {"max_bytes": whole // 8, "timeout_s": 60}
            answers.append(status_of(lambda: tablet.call("POST", "/v1/sync", visit)))
            count = tablet.call("POST", "/v1/count", {})["count"]
            found = tablet.search(vectors(1, DIM)[0])
            print(f"it has {count} records and {len(found['hits'])} hits: {found['complete']=}")
            fewest = min(fewest, count)
        print(f"an index of {index / 1e6:.1f} MB, {room / 1e6:.1f} MB free; syncs got {answers}")
        return fewest < RECORDS
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


enter_own_mounts()
staged(main)
