"""When the disk stops giving a large index, one filtered search ends the process.

The handler of SIGBUS maps a page of zeros over each page that fails. Each lone page splits a
mapping in three, and Linux allows a process 65,530 mappings. A search that has met damage reads
every match of its filter, so 100,000 scattered matches use them all up, and the next fault or
allocation is fatal. Here long payloads keep the matches apart in a small index, and its files of
texts are cut short, which raises the same SIGBUS as a disk that has gone. The app has one core by
then, so upkeep, whose pass over all pages joins the mappings again, lags behind. It takes 4 GB of
disk.

Right: the process stays up, and the search answers with `complete: false`.
"""

import subprocess
import sys
from pathlib import Path

from bucket import staged

APP = """
import cellsync, os, pathlib, resource, sys, time, numpy as np
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
rng, marks = np.random.default_rng(17), np.frombuffer(b"!#$%&()*+,-./:;<=>?@[]^_`{|}~ '", np.uint8)
device = cellsync.Device.open(sys.argv[1], dim=2, metric="l2")
for at in range(0, 600_000, 10_000):
    blobs = marks[rng.integers(0, len(marks), (10_000, 4000), np.uint8)]
    payloads = [{"kind": i % 6, "blob": blob.tobytes().decode()} for i, blob in enumerate(blobs)]
    device.add(np.repeat(rng.normal(size=(200, 2)), 50, axis=0), payloads)
for _ in range(600):
    time.sleep(0.1 * device.status().busy)
assert len(device.search([0, 0], filter={"kind": 0})) == 10
core = max(os.sched_getaffinity(0))
for thread in os.listdir("/proc/self/task"):
    os.sched_setaffinity(int(thread), [core])
if not os.environ.get("CONTROL"):
    for file in pathlib.Path(sys.argv[1]).rglob("*.texts"):
        os.truncate(file, 0)
print("staged", flush=True)
found = device.search([0, 0], filter={"kind": 0})
mappings = len(open('/proc/self/maps').readlines())
print(f"{len(found)} hits, complete: {found.complete}, {mappings} mappings", flush=True)
os._exit(0)
"""


def main(rig, _):
    assert int(Path("/proc/sys/vm/max_map_count").read_text()) <= 65_530, (
        "this system allows more mappings"
    )
    done = subprocess.run(
        [sys.executable, "-c", APP, rig.dir / "t"], capture_output=True, text=True, timeout=600
    )
    assert "staged" in done.stdout, done.stderr[-300:]
    print(
        f"the app's exit status is {done.returncode};",
        *done.stdout.split()[1:],
        *done.stderr.splitlines()[:1],
    )
    return done.returncode != 0


staged(main)
