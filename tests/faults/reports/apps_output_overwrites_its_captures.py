"""An app that closes its standard streams once it is ready prints into the log of its captures.

The log is made at the first add, and gets the lowest free descriptor, which is now 1. The app's
later lines of output overwrite saved captures, which never reach the cloud.

Right: the library keeps its files off descriptors 0 to 2 whenever it opens one. With CONTROL=1 the
streams lead to /dev/null.
"""

import os
import subprocess
import sys

from bucket import staged, vectors
from rig import status_of

CONTROL = os.environ.get("CONTROL") == "1"
APP = f"""
import contextlib, os, sys
import cellsync, numpy as np
token = os.environ["TOKEN"]
device = cellsync.Device.open(sys.argv[1], cloud=sys.argv[2], token=token, auto_sync=False)
if not {CONTROL}:
    os.closerange(1, 3)
for number, photo in enumerate(np.random.default_rng(1).standard_normal((200, 32))):
    ids = device.add([photo], keys=[f"photo-{{number}}"])
    for stream in (1, 2):
        with contextlib.suppress(OSError):
            os.write(stream, f"the capture {{ids[0]}} is saved\\n".encode())
device.close()
os._exit(0)
"""


def main(rig, _bucket):
    node = rig.node()
    rig.load("r", vectors(100))
    token = rig.cli("enroll", "t", "--region", "r")
    quiet = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
    command = [sys.executable, "-c", APP, rig.dir / "t", node.url]
    subprocess.run(command, env=os.environ | {"TOKEN": token}, timeout=100, check=True, **quiet)
    tablet = rig.tablet_on("t", node.url, token, ("--manual-sync",))
    status_of(lambda: tablet.sync(30))
    tablet.sync(30)
    arrived = len(node.feed("r"))
    print(f"{arrived} of 200 saved captures reached the cloud; damage: {tablet.status()['damage']}")
    return arrived != 200


staged(main)
