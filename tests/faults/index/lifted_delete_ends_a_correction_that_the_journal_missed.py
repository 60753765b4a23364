"""A saved correction loses to the delete that came before it, and leaves all searches for good.

A tablet is imaged again, and its calendar is now behind that of its earlier writes. Offline, the
app deletes key k and adds it again. The journal's writes fail during that add (strace injects EIO),
which succeeds all the same. The tablet is killed. At its next sync the add's log file is away, so
only the delete is lifted. Then the file is back.

Right (promise 1): if the add returned, the tablet finds the correction once its file is back and it
has synced.
"""

import os
import shutil
import subprocess

import numpy as np
from boots import faketime_library
from bucket import staged
from rig import status_of, unit

vectors = unit(np.random.default_rng(14).normal(size=(102, 16)))


def close(tablet):
    tablet.process.terminate()
    tablet.process.wait()


def main(rig, _):
    node, tablet = rig.pair(vectors[:100])
    close(tablet)
    plain = tablet.env
    library = faketime_library()
    tablet.env = plain | {
        "LD_PRELOAD": library,
        "FAKETIME": "+2d",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    tablet.start()
    tablet.add(vectors[100:101], key="k")
    tablet.sync()
    close(tablet)
    shutil.rmtree(rig.dir / "t")
    tablet.env = plain
    tablet.start()

    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    paths = [f"--trace-path={rig.dir}/t/captures/@journal.{end}" for end in ["a", "b", "tmp"]]
    fault = [] if os.environ.get("CONTROL") else ["-e", "inject=pwrite64:error=EIO"]
    command = [
        "strace",
        "-f",
        "-o",
        rig.dir / "trace",
        "-e",
        "trace=pwrite64",
        *fault,
        *paths,
        f"-p{tablet.process.pid}",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            status = status_of(lambda: tablet.add(vectors[101:], key="k"))
        finally:
            tablet.kill()
    assert "pwrite64" in (rig.dir / "trace").read_text()
    if status != 200:
        print(f"the add is refused with {status}")
        return 0

    (log,) = (rig.dir / "t/captures/r").glob("*.log")
    log.rename(rig.dir / "away")
    tablet.start()
    status_of(lambda: tablet.sync(10))
    close(tablet)
    (rig.dir / "away").rename(log)
    tablet.start()
    synced = tablet.sync(20)
    is_found = "t/k" in tablet.ids(vectors[101], 1)
    print(
        f"the correction is found: {is_found}; the feed has {len(node.feed('r'))} captures;",
        f"pending {synced['pending']}, overruled {synced['overruled_writes']}, damage "
        f"{synced['damage']}",
    )
    return not is_found


staged(main)
