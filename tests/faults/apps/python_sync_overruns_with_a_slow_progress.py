"""Python's `sync` queues every report for `progress`, and its own end waits behind them. With a
callback of 0.6 s on a link of 200 kbps, a sync takes about three times its timeout, and one that is
cancelled goes on calling back with old reports for twice as long as it had run.

Right: as in Rust, only the newest report waits, so the call ends a callback or two after its limit.
"""

import contextlib
import os
import threading
import time

import numpy as np
from bucket import staged
from link import Link
from rig import unit

import cellsync

CALLBACK_S = 0 if os.environ.get("CONTROL") else 0.6


def main(rig, _bucket):
    node = rig.node()
    rig.load("r", unit(np.random.default_rng(1).normal(size=(6000, 384))))
    link = Link(node.port)
    link.bytes_per_s = 25_000
    token = rig.cli("enroll", "t", "--region", "r")
    with cellsync.Device.open(
        rig.dir / "t", cloud=link.url, token=token, auto_sync=False
    ) as device:

        def timed(timeout_s, cancel=None):
            began = time.monotonic()
            with contextlib.suppress(cellsync.SyncTimeoutError, cellsync.SyncStoppedError):
                device.sync(timeout_s, cancel=cancel, progress=lambda _: time.sleep(CALLBACK_S))
            return time.monotonic() - began

        timed_out, cancel = timed(8), threading.Event()
        threading.Timer(8, cancel.set).start()
        cancelled = timed(60, cancel)
    print(
        f"a timeout of 8 s took {timed_out:.1f} s, and a sync cancelled at 8 s took "
        f"{cancelled:.1f} s"
    )
    return max(timed_out, cancelled) > 12


staged(main)
