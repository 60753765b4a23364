"""On a disk with no free inodes, the cloud's deletes stop arriving before the promised 85 KB of
downloads.

Every 50 ms another app takes whatever inodes have come free on a tablet's disk (a tmpfs, so this
needs root). The back office makes small changes: deletes, and now and then an insert. The tablet
syncs after each. Each new file spends one of its 16 spare names, and the inode of each file that it
removes goes to the other app.

Right: every delete arrives until 85 KB have been downloaded (docs/promises.md, promise 5).
"""

import contextlib
import itertools
import os
import subprocess
import threading

import numpy as np
from bucket import staged
from rig import status_of, unit

vectors = unit(np.random.default_rng(10).normal(size=(2000, 64)))


def take_inodes(folder, done):
    names = itertools.count()
    while not done.wait(0.05):
        with contextlib.suppress(OSError):
            for _ in range(1000):
                (folder / str(next(names))).touch()


def play(rig, mount, done):
    node = rig.node()
    rig.cli("region", "r", "--captures", "hold")
    rig.load("r", vectors[:1000])
    tablet = rig.tablet_on(
        "disk/t", node.url, rig.cli("enroll", "t", "--region", "r"), ["--manual-sync"]
    )
    tablet.log = rig.dir / "tablet.log"
    tablet.restart()
    own = tablet.add(vectors[1000:1150])
    tablet.sync()
    tablet.settle()
    done.wait(2)
    before = tablet.status()["received_bytes"]
    if not os.environ.get("CONTROL"):
        (mount / "other-app").mkdir()
        threading.Thread(target=take_inodes, args=(mount / "other-app", done)).start()
    done.wait(1)
    for n in range(400):
        if n % 10 == 9:
            node.upsert("r", [f"new{n}"], vectors[1200 + n : 1201 + n])
        if n % 4 == 0:
            status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": [own.pop()]}))
        node.delete("r", [str(n)])
        has_synced = any(
            status_of(lambda: tablet.sync(10)) == 200 or done.wait(1) for _ in range(10)
        )
        received = tablet.status()["received_bytes"] - before
        if received >= 85_000:
            break
        if not has_synced and str(n) in tablet.ids(vectors[n]):
            print(
                f"delete {n + 1} doesn't arrive in ten syncs, after {received} bytes: "
                f"{tablet.status()['last_error']}"
            )
            return 1
    print(f"all {n + 1} deletes arrived, in {received} bytes")
    return None


def main(rig, _):
    mount, done = rig.dir / "disk", threading.Event()
    mount.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=200m,nr_inodes=300", "tablet", mount], check=True
    )
    try:
        return play(rig, mount, done)
    finally:
        done.set()
        subprocess.run(["umount", "--lazy", mount], check=True)


staged(main)
