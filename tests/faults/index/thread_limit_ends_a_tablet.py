"""When the system has no thread to give, one more connection ends a running tablet.

The local API starts a runtime for each new connection while the others are in use, and means to do
without if that fails. But the half-built runtime panics as it is dropped, and that is in the loop
that accepts connections. The connection needs no key. Here the limit is the user's RLIMIT_NPROC,
which other processes of that user can use up too. It doesn't bind root, so as root the tablet runs
as another user.

Right: the tablet stays up, and its searches are answered on the threads that it has.
"""

import os
import shutil
import socket
import subprocess
import time
from pathlib import Path

import numpy as np
from bucket import staged
from rig import binary, status_of, unit

vectors = unit(np.random.default_rng(9).normal(size=(3000, 16)))


def main(rig, _):
    _, tablet = rig.pair(vectors)
    tablet.settle()
    if os.getuid() == 0:
        tablet.kill()
        user = 61_000 + os.getpid() % 4000
        tablet.args[0] = shutil.copy(binary(), rig.dir)
        subprocess.run(["chown", "-R", f"{user}:{user}", rig.dir], check=True)
        tablet.prefix = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
        tablet.start()
    assert tablet.ids(vectors[0])[0] == "0"
    if not os.environ.get("CONTROL"):
        threads = len(list(Path(f"/proc/{tablet.process.pid}/task").iterdir()))
        subprocess.run(
            [*tablet.prefix, "prlimit", f"--pid={tablet.process.pid}", f"--nproc={threads}:"],
            check=True,
        )

    others = []
    for _ in range(3):
        others.append(socket.socket())
        others[-1].connect_ex(("127.0.0.1", tablet.port))
        time.sleep(0.5)
    time.sleep(1)
    status, code = status_of(lambda: tablet.search(vectors[0])), tablet.process.poll()
    said = [
        line
        for line in tablet.log.read_text().splitlines()
        if "panicked" in line or "spawn" in line
    ]
    print(
        f"after three more connections a search gets {status}, and the exit status is {code}",
        *said[:2],
    )
    return status != 200 or code is not None


staged(main)
