"""A tablet's disk takes 3 s for each flush (strace delays them). Its app adds a capture, and calls
`sync` with a timeout of 0.2 s. After its timeout the sync saves the journal and the state, which
it says can be asked of the cloud again, and waits for those flushes with no limit.

Right: a sync keeps its timeout, and leaves such saving to the background.
"""

import os
import subprocess
import time

import numpy as np
from bucket import staged
from rig import status_of, unit


def main(rig, _bucket):
    vectors = unit(np.random.default_rng(1).normal(size=(205, 16)))
    _node, tablet = rig.pair(vectors[:200])
    delay_us = 1 if os.environ.get("CONTROL") else 3_000_000
    tracer = subprocess.Popen(
        [
            "strace",
            "-fqq",
            "-o",
            os.devnull,
            "-p",
            str(tablet.process.pid),
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            f"inject=fsync,fdatasync:delay_enter={delay_us}",
        ]
    )
    try:
        time.sleep(1)
        assert tracer.poll() is None, "strace cannot attach"
        times = []
        for vector in vectors[200:]:
            tablet.add(vector[None])
            began = time.monotonic()
            status_of(lambda: tablet.call("POST", "/v1/sync", {"timeout_s": 0.2}))
            times.append(round(time.monotonic() - began, 1))
    finally:
        tracer.kill()
        tracer.wait()
    print(f"syncs with a timeout of 0.2 s took {times} s")
    return max(times) > 2.5


staged(main)
