"""A tablet has fetched manuals until its cache, which is within its limit of 1 GiB, has taken all
the room that files may take. The office then imports 450,000 records into the region, and deletes
one. The import needs more room than is free, and much less than the cache holds. But the cache
gives its space up only to captures, so every sync is refused, and the deleted record is found for
good. With CONTROL=1 the tablet fetches no manuals. Needs root for a tmpfs of 1 GB, and 2 GB of
disk.

Right: files that can be fetched again give way to versions and deletes, so the delete arrives.
"""

import os
import subprocess
import time

import numpy as np
from bucket import staged
from file_steps import CONTROL, cloud, put, sync_files, vectors
from rig import Refused

DIM, RECORDS = 384, 450_000


def main(rig, _):
    node, disk = cloud(rig, dim=DIM, north="hold"), rig.dir / "disk"

    def cache():
        return sum(file.stat().st_size for file in disk.glob("t/files/cache/*")) >> 20

    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000m", "tmpfs", disk], check=True)
    try:
        tablet = rig.tablet_on("disk/t", node.url, rig.cli("enroll", "t", "--region", "north"), [])
        manuals = [put(node, os.urandom(4 << 20), "north") for _ in range(0 if CONTROL else 224)]
        tablet.call("POST", "/v1/files/want", {"names": manuals})
        sync_files(tablet, 300)
        print(f"the cache has {cache()} MiB, and {os.statvfs(disk).f_bavail >> 8} MiB are free")

        centres, noise = vectors(1000, DIM, seed=1), vectors(RECORDS, DIM, seed=2)
        rig.load("north", (np.tile(centres, (RECORDS // 1000, 1)) + noise / 2).astype(np.float16))
        node.change("north", delete=["north0"])
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            try:
                tablet.sync()
                break
            except Refused as refusal:
                error = refusal
                time.sleep(3)
        else:
            print(f"each sync fails: {error}")
        is_found, kept = "north0" in tablet.ids(vectors(20, DIM)[0]), cache()
        print(f"the tablet's folder takes {1000 - (os.statvfs(disk).f_bavail >> 8)} MiB")
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk], check=True)
    print(
        f"the deleted record is {'still found' if is_found else 'gone'}, beside {kept} MiB of cache"
    )
    return is_found


staged(main)
