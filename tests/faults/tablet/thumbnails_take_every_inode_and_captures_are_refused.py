"""A cache of small files takes all of a tablet's inodes, and then captures are refused and deletes
stop.

The disk has one inode for each 16 KiB, as ext4 has by default. The app wants thumbnails of 2 KB
until it is refused. The cache is then far within its limit, and most of the disk is free. It is
counted and evicted by bytes alone, so it never gives way. Each day the tablet makes 5,000 captures,
the office deletes one record, and the app syncs and restarts. That soon uses up the tablet's 48
spare names. It needs root for a tmpfs, so run it under `unshare -m`.

Right: every day's photo and captures are saved, and its delete arrives.
With CONTROL=1 the same bytes of the disk go to a tenth as many files.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from bucket import staged, vectors
from file_places import CONTROL, cloud, put, sync_files
from rig import status_of

MEGABYTES, DIM, DAYS = 192, 384, 5
INODES = MEGABYTES * 64


def main(rig, _):
    node, disk = cloud(rig, "s3://photos/files", dim=DIM), rig.dir / "disk"
    count, size = (INODES // 10, 40_000) if CONTROL else (INODES, 2000)
    with ThreadPoolExecutor(8) as pool:
        names = list(pool.map(lambda _: put(node, os.urandom(size), "r"), range(count)))
    disk.mkdir()
    options = f"size={MEGABYTES}m,nr_inodes={INODES}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk], check=True)
    try:
        token = rig.cli("enroll", "t", "--region", "r")
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        tablet.sync()
        for at in range(0, count, 100):
            status_of(
                lambda: tablet.call("POST", "/v1/files/want", {"names": names[at : at + 100]})
            )
            status_of(lambda: sync_files(tablet))
        photos = captures = deletes = 0
        for day in range(DAYS):
            photos += status_of(lambda: put(tablet, os.urandom(50_000))) != 200
            captures += status_of(lambda: tablet.add(vectors(5000, DIM, seed=1 + day))) != 200
            node.delete("r", [f"r{day}"])
            status_of(lambda: tablet.sync(30))
            tablet.restart()
            status_of(lambda: tablet.sync(30))
            deletes += f"r{day}" in tablet.ids(vectors(20, DIM)[day])
        free, cached = os.statvfs(disk), len(list((disk / "t/files/cache").iterdir()))
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk], check=True)
    print(
        f"{cached} files are cached, and {free.f_bavail >> 8} MiB and {free.f_favail} inodes are "
        f"free"
    )
    print(
        f"of {DAYS} days, {photos} refused the photo, {captures} the captures, and {deletes} "
        f"missed the delete"
    )
    return bool(photos or captures or deletes)


staged(main)
