"""A Python app crashes at its exit if a daemon thread is in `add` or `list`.

The exiting interpreter ends a daemon thread by unwinding it. Only a sync's `progress` is guarded
against that, but the binding also runs Python code to read and write JSON (`convert.rs`). The app
dies of SIGSEGV or SIGABRT. An object that takes a moment to close makes that all but certain.

Right: the app exits with 0. With CONTROL=1 the thread handles the same JSON without the device. It
needs the Python package.
"""

import subprocess
import sys

from bucket import staged

APP = """
import json, os, resource, sys, threading, time, types, cellsync, numpy as np
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
device, points = cellsync.Device.open(sys.argv[1], dim=8), np.random.rand(2000, 8)
payloads = [{"box": box} for box in points]
device.add(points, payloads)

class Camera:
    def __del__(self, sleep=time.sleep):
        sleep(0.05)

sys.modules["camera"] = Camera()

def work():
    while True:
        if os.environ.get("CONTROL"):
            json.loads(json.dumps(payloads, default=list))
        elif sys.argv[2] == "add":
            device.add(points, payloads)
        else:
            device.list(limit=2000)

thread = threading.Thread(target=work, daemon=True)
thread.start()
for _ in range(500):  # Exit while the thread is at its JSON.
    time.sleep(0.002)
    if "json" in sys._current_frames()[thread.ident].f_code.co_filename:
        break
"""


def main(rig, _):
    codes = {"add": [], "list": []}
    for call, seen in codes.items():
        for at in range(6):
            command = [sys.executable, "-c", APP, rig.dir / f"{call}{at}", call]
            run = subprocess.run(command, capture_output=True, text=True, timeout=60)
            assert run.returncode <= 0, run.stderr
            seen.append(run.returncode)
    print(codes)
    return any(map(any, codes.values()))


staged(main)
