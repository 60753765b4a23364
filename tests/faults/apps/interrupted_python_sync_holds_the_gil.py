"""A tablet's disk takes 1.5 s for each flush (strace delays them). One Python thread searches,
while another's `sync` is ended by Ctrl-C. That call waits for its worker's last flushes with the
GIL held, so every thread of the app stands still, and no search answers.

Right: every call releases the GIL while it waits, as a sync that times out does.
"""

import os
import subprocess
import sys

import numpy as np
from bucket import staged
from link import Link
from rig import unit

APP = """
import os, signal, sys, threading, time, cellsync
signal.signal(signal.SIGINT, signal.default_int_handler)
token = os.environ["TOKEN"]
device = cellsync.Device.open(sys.argv[1], cloud=sys.argv[2], token=token, auto_sync=False)
device.add([[1.0] * 384])
print(flush=True)
input()
done, times = threading.Event(), []
def search():
    while not done.wait(0.01):
        device.search([1.0] * 384)
        times.append(time.monotonic())
threading.Thread(target=search).start()
if not os.environ.get("CONTROL"):
    threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT)).start()
try:
    device.sync(1.5)
except (KeyboardInterrupt, TimeoutError):
    time.sleep(0.2)
finally:
    done.set()
print(max(b - a for a, b in zip(times, times[1:])), flush=True)
os._exit(0)
"""


def main(rig, _bucket):
    node = rig.node()
    rig.load("r", unit(np.random.default_rng(1).normal(size=(3000, 384))))
    link = Link(node.port)
    link.bytes_per_s = 25_000
    env = os.environ | {"TOKEN": rig.cli("enroll", "t", "--region", "r")}
    command = [sys.executable, "-c", APP, rig.dir / "t", link.url]
    app = subprocess.Popen(
        command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    app.stdout.readline()
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-p",
            str(app.pid),
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            "inject=fsync,fdatasync:delay_enter=1500000",
        ],
        stderr=subprocess.PIPE,
    )
    try:
        assert b"attached" in tracer.stderr.readline()
        gap = float(app.communicate("\n", timeout=90)[0])
    finally:
        tracer.kill()
        app.kill()
    print(f"the longest time between two searches of the other thread was {gap:.2f} s")
    return gap > 1


staged(main)
