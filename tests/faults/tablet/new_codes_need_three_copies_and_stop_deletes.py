"""A tablet with room for two copies of its region downloads all of its new codes, and then gets no
delete again.

Every record of the region gets a new code, here by `import --overwrite`. Finer codes take the same
way. The tablet keeps its old index, stages the whole download, and then writes the new index in one
commit. It has room for a second index and a fifth more, which is too little for that. It finds so
only after the last byte, keeps the download, and fails each later sync with 507. An empty folder on
the same disk gets the region. With CASE=tight it has half an index free. The download then fills
the disk, and every capture is refused too. It needs the right to mount a tmpfs.

Right: the tablet goes on taking captures, and gets the later delete. Or else it refuses the step
before it has fetched a quarter of it, as it refuses a region that plainly can't fit. With CONTROL=1
it has room for two more indexes.
"""

import os
import shutil
import subprocess

import numpy as np
from bucket import staged, vectors
from rig import status_of

RECORDS, DIM = 100_000, 384


def main(rig, _):
    (disk := rig.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=260m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("r", vectors(RECORDS, DIM))
        token = rig.cli("enroll", "t", "--region", "r")
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        whole = tablet.sync()["received_bytes"]
        tablet.settle()
        index = shutil.disk_usage(disk).used
        share = (
            2.2 if os.environ.get("CONTROL") else 0.5 if os.environ.get("CASE") == "tight" else 1.2
        )
        room = int(index * share)
        (disk / "other apps").write_bytes(bytes(shutil.disk_usage(disk).free - room))

        np.save(rig.dir / "new.npy", vectors(RECORDS, DIM, seed=1))
        rig.cli("import", "--region", "r", rig.dir / "new.npy", "--overwrite")
        node.delete("r", ["7"])
        answers = [status_of(lambda: tablet.sync(60)) for _ in range(3)]
        fetched = tablet.status()["received_bytes"] - whole
        tablet.restart()
        answers.append(status_of(lambda: tablet.sync(60)))
        is_returned = status_of(lambda: tablet.call("GET", "/v1/records/7")) == 200
        free, own = shutil.disk_usage(disk).free, vectors(1000, DIM, seed=2)
        saved = 100 * sum(status_of(lambda: tablet.add(some)) == 200 for some in np.split(own, 10))
        print(
            f"with an index of {index / 1e6:.0f} MB and {room / 1e6:.0f} MB free, it fetched "
            f"{fetched / 1e6:.0f} MB "
            f"and has {free / 1e6:.0f} MB free; the syncs got {answers}; it saved {saved} of 1000 "
            f"captures; "
            f"it returns the deleted record: {is_returned}"
        )
        return saved < 1000 or (is_returned and fetched > whole / 4)
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


staged(main)
