"""After `restore --accept-loss`, the back office repeats its deletes of a tablet's captures, one in
each call and from four threads. The tablet, of 0.4.0, sends them again meanwhile. Each attempt
to log an upload is thrown away if any of its ids was written since its check, so the sync stalls
for as long as the back office goes on.

Right: the sync ends, as it does within a few seconds if the deletes are of other ids (CONTROL=1).
"""

import itertools
import os
import shutil
import threading
import time

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    tablet.kill()
    shutil.rmtree(rig.dir / "t")
    tablet.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]
    tablet.start()
    tablet.sync()
    rig.cli("backup", "--store", live, new)
    ids = sorted(tablet.add(vectors(3000, seed=1)))
    tablet.sync()
    node.kill()
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()

    suffix = "-other" if os.environ.get("CONTROL") else ""
    todo, stop = itertools.cycle(ids), threading.Event()

    def reject():
        while not stop.is_set():
            status_of(lambda: node.delete("r", [next(todo) + suffix]))

    threads = [threading.Thread(target=reject) for _ in range(4)]
    for thread in threads:
        thread.start()
    time.sleep(8)
    began = time.monotonic()
    status = status_of(lambda: tablet.sync(30))
    took, pending = time.monotonic() - began, tablet.status()["pending"]
    stop.set()
    for thread in threads:
        thread.join()
    print(f"the sync got {status} after {took:.1f} s, with {pending} writes pending")
    return status != 200


staged(main)
