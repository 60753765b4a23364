"""Ctrl-C comes while Python's `Device.open` installs a bundle with `seed_progress`. The interrupt
is raised in the callback, printed as "Exception ignored" and dropped, so the program goes on. With
no callback it is raised when `open` returns.

Right: the program gets its KeyboardInterrupt, at the latest when `open` returns.
"""

import os
import signal
import subprocess
import sys
import time

import numpy as np
from bucket import staged
from rig import unit

APP = """
import os, signal, sys, time, cellsync
signal.signal(signal.SIGINT, signal.default_int_handler)
watch = None if os.environ.get("CONTROL") else lambda progress: str(progress)
try:
    token = os.environ["TOKEN"]
    cellsync.Device.open(sys.argv[1], token=token, seed=sys.argv[2], seed_progress=watch)
    time.sleep(2)
    print("went on")
except KeyboardInterrupt:
    print("was interrupted")
"""


def main(rig, _bucket):
    rig.node()
    rig.load("r", unit(np.random.default_rng(1).normal(size=(50_000, 128))))
    rig.cli("bundle", "--region", "r", rig.dir / "bundle")
    env = os.environ | {"TOKEN": rig.cli("enroll", "t", "--region", "r")}
    command = [sys.executable, "-c", APP, rig.dir / "t", rig.dir / "bundle"]
    app = subprocess.Popen(
        command, env=env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )
    while not (rig.dir / "t").exists() and app.poll() is None:
        time.sleep(0.001)
    app.send_signal(signal.SIGINT)
    outcome = app.communicate(timeout=60)[0].strip()
    assert outcome
    print(f"after Ctrl-C during the seeding, the program {outcome}")
    return outcome == "went on"


staged(main)
