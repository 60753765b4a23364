"""One damaged sector of a replica stops the list of pending writes, for as long as the disk takes
no writes.

A tablet has 20 unsent captures, all sound. One sector of its downloaded records goes bad, and the
disk then refuses writes, as Linux has a failing disk do (strace injects EROFS). A search meets the
sector. From then on every page of every list fails, also with `pending`, which reads only the
capture log.

Right: `list` with `pending` shows the 20 writes. CONTROL=1 damages nothing.
"""

import os
import subprocess
import time

import numpy as np
from bucket import staged
from rig import Refused, unit

vectors = unit(np.random.default_rng(15).normal(size=(3020, 32)))


def listed(tablet, **options):
    try:
        return len(tablet.call("POST", "/v1/list", {"limit": 20, **options})["records"])
    except Refused as refusal:
        return f"HTTP {refusal.status}"


def main(rig, _):
    _, tablet = rig.pair(vectors[:3000])
    tablet.add(vectors[3000:])
    tablet.settle()
    fault = ["-e", "trace=pwrite64", "-e", "inject=pwrite64:error=EROFS"]
    command = ["strace", "-f", "-o", rig.dir / "trace", *fault, f"-p{tablet.process.pid}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            if not os.environ.get("CONTROL"):
                with min(rig.dir.glob("t/index/r/replica/**/*.records")).open("r+b") as file:
                    file.seek(8192)
                    file.write(bytes(4096))
            for vector in vectors[:3000:15]:
                tablet.search(vector)
            for _ in range(15):
                if (pending := listed(tablet, pending=True)) == 20:
                    break
                time.sleep(1)
            print(f"pending: {pending}; own captures: {listed(tablet, own_captures=True)}")
        finally:
            tablet.kill()
    return pending != 20


staged(main)
