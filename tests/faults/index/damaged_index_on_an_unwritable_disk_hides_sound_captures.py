"""If the repair of the captures' index can't be written, saved captures stay out of searches.

A tablet has 3,000 unsent captures. One sector of their index goes bad, and the disk then refuses
every write, as Linux has a failing disk do (strace injects EROFS). The capture log is sound and can
be read. But captures are read from the log only once a committed repair has dropped them from the
index, and no repair can be committed. A full disk whose reserve is spent has the same effect.

Right (promise 1): every search covers each saved capture that the disk still gives.
"""

import os
import subprocess
import time

import numpy as np
from bucket import staged
from rig import status_of, unit

vectors = unit(np.random.default_rng(15).normal(size=(3100, 32)))


def main(rig, _):
    _, tablet = rig.pair(vectors[3000:])
    ids = tablet.call(
        "POST", "/v1/add", {"records": [{"vector": vector} for vector in vectors[:3000]]}
    )["ids"]
    tablet.settle()
    fault = [] if os.environ.get("CONTROL") else ["-e", "inject=pwrite64:error=EROFS"]
    command = [
        "strace",
        "-f",
        "-o",
        rig.dir / "trace",
        "-e",
        "trace=pwrite64",
        *fault,
        f"-p{tablet.process.pid}",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            with min(rig.dir.glob("t/index/r/own/*.records")).open("r+b") as file:
                file.seek(8192)
                file.write(bytes(4096))
            missed = [i for i in range(0, 3000, 3) if ids[i] not in tablet.ids(vectors[i])]
            for _ in range(15):
                time.sleep(bool(missed))
                missed = [i for i in missed if ids[i] not in tablet.ids(vectors[i])]
            got = [
                status_of(lambda: tablet.call("GET", f"/v1/records/{ids[i]}")) for i in missed[:1]
            ]
            complete = tablet.status()["complete"]
        finally:
            tablet.kill()
    print(
        f"searches keep missing {len(missed)} of 1000 captures, with complete: {complete}; get "
        f"answers {got}"
    )
    return bool(missed)


staged(main)
