"""An add is called saved though the name of the tablet's folder never reached the disk.

The app makes the tablet's folder, and opens it. Every fsync of the folder above it fails with EIO
(strace injects that). The tablet excuses the error, which is meant for a sandbox that hides that
folder. Adds then return, and no later call or open syncs that name. By what docs/promises.md
assumes of a disk, a power loss may take the whole folder. The script doesn't cut the power, since
ext4 would save the name along with any other fsync.

Right: the open or the add fails, or a later fsync of that folder succeeds before an add returns.
"""

import os
import signal
from pathlib import Path

import numpy as np
from bucket import staged
from rig import Tablet, status_of


def main(rig, _):
    above, trace, key = rig.dir / "app", rig.dir / "trace", "k" * 32
    (above / "t").mkdir(parents=True)
    args = ["device", "--dir", above / "t", "--dim", 4]
    tablet = Tablet(args, os.environ | {"CELLSYNC_LOCAL_KEY": key}, key, rig.dir / "t.log")
    fault = [] if os.environ.get("CONTROL") else ["-e", "inject=fsync,fdatasync:error=EIO"]
    tablet.prefix = [
        "strace",
        "-f",
        "-o",
        str(trace),
        "-e",
        "trace=fsync,fdatasync,syncfs",
        *fault,
        "-P",
        str(above),
    ]
    rig.servers.append(tablet)
    try:
        tablet.start()
        status = status_of(lambda: tablet.add(np.ones((1, 4))))
    except RuntimeError:
        status = "no start"
    finally:
        if tablet.process.poll() is None:
            pid = tablet.process.pid
            for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                os.kill(int(child), signal.SIGKILL)
            tablet.process.wait(30)
    calls = [line for line in trace.read_text().splitlines() if "sync" in line]
    failed, passed = (
        sum("EIO" in line for line in calls),
        sum(line.endswith("= 0") for line in calls),
    )
    assert calls, "the folder was never synced"
    print(
        f"the add gets {status}, after {failed} failed and {passed} successful syncs of the folder "
        f"above"
    )
    return status == 200 and not passed


staged(main)
