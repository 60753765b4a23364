"""A Python app aborts at its exit if a daemon thread is in a sync's `progress`.

The interpreter ends a daemon thread by unwinding it. The unwinding meets Rust's `catch_unwind`, and
glibc aborts with "FATAL: exception not rethrown". Any `progress` that lets go of the GIL will do,
as a sleep or a print does.

Right: the app exits with 0. With CONTROL=1 the app stops its thread first. It needs the Python
package.
"""

import os
import subprocess
import sys

from bucket import staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))
APP = """
import os, resource, sys, threading, time, cellsync
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
token = os.environ["CELLSYNC_TOKEN"]
device = cellsync.Device.open(sys.argv[1], cloud=sys.argv[2], token=token, auto_sync=False)
shown = threading.Event()

def show(progress):
    for _ in range(0 if shown.is_set() else 150):
        shown.set()
        time.sleep(0.001)

thread = threading.Thread(target=lambda: device.sync(progress=show), daemon=True)
thread.start()
assert shown.wait(30)
if os.environ.get("CONTROL"):
    thread.join()
"""


def main(rig, _):
    node, runs = rig.node(), []
    rig.load("r", vectors(200))
    for at in range(5):
        env = os.environ | {"CELLSYNC_TOKEN": rig.cli("enroll", f"t{at}", "--region", "r")}
        command = [sys.executable, "-c", APP, rig.dir / f"t{at}", node.url]
        runs.append(subprocess.run(command, env=env, capture_output=True, text=True, timeout=60))
        assert runs[-1].returncode <= 0, runs[-1].stderr
    print([run.returncode for run in runs], {run.stderr.strip() for run in runs})
    return any(run.returncode for run in runs)


staged(main)
