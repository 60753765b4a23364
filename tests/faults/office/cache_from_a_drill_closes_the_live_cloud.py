"""A restore is rehearsed on a snapshot, with `--drill`. One node is lent to serve the copy, and
then goes back to the live store.

Its cache remembers the drill's history. A snapshot has the live store's `identity`, so the node
takes that for proof that the live store has gone back. It closes the whole live cloud: every sync
and write fails, on every node. Stopping that node and erasing its cache doesn't help, as the
evidence is now in the store. The error asks for a restore of a store that has lost nothing.

Right: "the live cloud goes on" beside a drill, and nothing is assumed of a node's disk. A drill's
history closes no other store.
"""

import contextlib
import os
import shutil
import time

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def stop(node):
    node.process.terminate()
    node.process.wait()


def serve(node, store):
    node.args[node.args.index("--store") + 1] = str(store)
    node.start()


def main(rig, _):
    live, copy = rig.dir / "live", rig.dir / "copy"
    lent, node = node_on(rig, live), node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    stop(lent)
    node.pause()
    shutil.copytree(live, copy)
    node.pause(False)

    rig.cli("restore", "--store", copy, "--lost-store", live, "--drill")
    serve(lent, copy)
    assert lent.call("GET", "/v1/regions/r")["count"] == 1
    time.sleep(12)
    stop(lent)
    if os.environ.get("CONTROL"):
        shutil.rmtree(rig.dir / "node0")
    with contextlib.suppress(RuntimeError):  # it may refuse the cache
        serve(lent, live)
    time.sleep(4)
    stop(lent)
    shutil.rmtree(rig.dir / "node0")
    node.restart()
    write, sync = (
        status_of(lambda: node.upsert("r", ["b"], vectors(1, seed=1))),
        status_of(lambda: tablet.sync(5)),
    )
    verdict = last_line(attempt(rig, "verify", "--store", live)[1])
    print(
        f"with that node gone again, the live cloud answers a write {write}, and a sync ends in "
        f"{sync}; verify says: {verdict}"
    )
    return (write, sync) != (200, 200)


staged(main)
