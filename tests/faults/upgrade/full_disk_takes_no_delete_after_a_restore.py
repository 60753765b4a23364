"""Another app has filled a tablet's disk. The cloud is restored, with nothing lost, and then
deletes one record. The step over a restore is a comparison, and only a pack may use the tablet's
reserve. So every sync fails with 507, and the tablet goes on returning the record, though all that
differs is that one delete.

Right: on a full disk a tablet takes at least 85 KB of the cloud's changes, so the delete arrives.
CONTROL=1 only restarts the node. Needs root, for a tmpfs.
"""

import contextlib
import os
import subprocess
import time

from bucket import staged, vectors
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    disk = rig.dir / "t"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk], check=True)
    try:
        base = vectors(2000, 16)
        node, tablet = rig.pair(base)
        tablet.settle()
        time.sleep(2)
        with contextlib.suppress(OSError), (disk / "other-app").open("wb", 0) as file:
            for _ in range(5000):
                file.write(bytes(4096))
        node.process.terminate()
        node.process.wait()
        if not CONTROL:
            rig.cli("backup", "--store", rig.dir / "store", rig.dir / "copy")
            rig.cli("restore", "--store", rig.dir / "copy", "--lost-store", rig.dir / "store")
            node.args[3] = str(rig.dir / "copy")
        node.start()
        node.delete("r", ["7"])
        syncs = [status_of(lambda: tablet.sync(15)) for _ in range(3)]
        is_returned = "7" in tablet.ids(base[7])
        (disk / "other-app").unlink()
        before = tablet.status()["received_bytes"]
        needed = tablet.sync()["received_bytes"] - before
        print(
            f"syncs: {syncs}; the deleted record is returned: {is_returned}; with room, {needed} "
            f"more bytes brought it in step"
        )
        return is_returned
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "-l", disk])


staged(main)
