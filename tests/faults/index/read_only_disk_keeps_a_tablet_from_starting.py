"""A tablet whose disk has become read-only can't start, and so can't search.

Linux remounts a failing disk read-only. A running tablet goes on searching, but once the app has
been restarted the open fails, although every byte can be read. Its unsent captures don't go up
either. docs/promises.md expects a restart on "a disk that refuses every write", and names one case
of a failed open: the disk refuses to read both files of the journal. It needs the right to mount a
tmpfs.

Right: the tablet starts and searches its region and its captures. Adds and deletes are refused.
"""

import os
import subprocess

import numpy as np
from bucket import staged
from rig import unit

vectors = unit(np.random.default_rng(6).normal(size=(3010, 16)))


def main(rig, _):
    disk = rig.dir / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", disk], check=True)
    try:
        node = rig.node()
        rig.load("r", vectors[:3000])
        tablet = rig.tablet_on(
            "disk/t", node.url, rig.cli("enroll", "t", "--region", "r"), ["--manual-sync"]
        )
        tablet.sync()
        ids = tablet.add(vectors[3000:])
        tablet.settle()
        tablet.process.terminate()
        tablet.process.wait()
        tablet.log = rig.dir / "t.log"
        if not os.environ.get("CONTROL"):
            subprocess.run(["mount", "-o", "remount,ro", disk], check=True)
        print("verify:", rig.cli("verify", disk / "t"))
        try:
            tablet.start()
        except RuntimeError as error:
            print(f"the tablet {error}")
            return 1
        is_right = "0" in tablet.ids(vectors[0]) and ids[0] in tablet.ids(vectors[3000])
        print(f"the tablet starts, and finds a record and a capture: {is_right}")
        return not is_right
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk])


staged(main)
