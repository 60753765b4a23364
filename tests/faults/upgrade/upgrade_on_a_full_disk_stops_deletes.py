"""A tablet of 0.2.0 has 100,000 held captures (20 days' worth; the default limit is 200,000), and
another app has filled its disk. The app is upgraded. The new release can't write its first journal,
which is four copies of the whole table and larger than the reserve. From then on the app's deletes
get 507, and no sync installs anything, so the tablet goes on returning a record that the cloud has
deleted.

Right: on a full disk, the tablet's own deletes and the cloud's go on, as they did on 0.2.0 and as
they do on a folder that this release made. Needs root, for a tmpfs.
"""

import contextlib
import shutil
import subprocess
import time

from boots import close
from bucket import staged, vectors
from frozen import add_many, old_tablet, thaw
from rig import status_of

BASE = vectors(2000, 16)


def past(rig):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 16, "metric": "cosine"})
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    rig.load("r", BASE)
    tablet = old_tablet(rig, node, "0.2.0")
    ids = add_many(tablet, 100_000, vectors(4, 16, seed=1))
    tablet.sync()
    tablet.settle()
    time.sleep(2)
    close(tablet)
    return ids[:1]


def main(rig, _):
    thawed, disk = thaw(rig, past), rig.dir / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        shutil.move(rig.dir / "t", disk / "t")
        with contextlib.suppress(OSError), (disk / "other-app").open("wb", 0) as file:
            for _ in range(40_000):
                file.write(bytes(4096))

        tablet = thawed.tablet(node, folder="disk/t")
        assert tablet.ids(BASE[7], 1) == ["7"]
        own = status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": thawed.facts}))
        node.delete("r", ["7"])
        syncs = [status_of(lambda: tablet.sync(15)) for _ in range(3)]
        is_returned = "7" in tablet.ids(BASE[7])
        print(
            f"own delete: {own}; syncs: {syncs}; the record that the cloud deleted is returned: "
            f"{is_returned}"
        )
        return own != 200 or is_returned
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "-l", disk])


staged(main)
