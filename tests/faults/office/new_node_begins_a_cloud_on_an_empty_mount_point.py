"""A node starts with an empty cache while its store's volume isn't mounted, as a new container
does.

It begins a new cloud in the mount point, and confirms the back office's writes. They vanish
when the volume is back.

Right: a confirmed write is kept whatever happens to a node's disk. Beginning a new cloud takes a
word from the operator. A store that no node has seen before can't be told from this one in any
other way. The node listens on every interface, so this runs in a network namespace of its own,
which has only loopback. Needs unshare and ip.
"""

import os
import shutil
import subprocess
import sys

from bucket import staged, vectors
from rig import Node, status_of


def main(rig, _):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    store, away, cache = rig.dir / "volume/store", rig.dir / "away", rig.dir / "cache"
    args = ["cloud", "--store", store, "--cache", cache, "--plain-http"]
    node = Node(args, rig.env, rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / "node.log")
    rig.servers.append(node)
    usual = [*node.args[:-1], f"0.0.0.0:{node.port}", "--advertise", node.url]

    def start_empty():
        shutil.rmtree(cache, ignore_errors=True)
        node.log.unlink(missing_ok=True)
        node.args = usual
        node.start()

    # The cloud is begun for that start, before any write.
    start_empty()
    node.kill()
    start_empty()
    node.upsert("r", ["a"], vectors(1))
    node.kill()
    store.parent.rename(away)
    try:
        start_empty()
    except RuntimeError:
        assert "cellsync init" in node.log.read_text(), node.log.read_text()
    else:
        write = status_of(lambda: node.upsert("r", ["b"], vectors(1, seed=1)))
        print(f"the node starts on the mount point, and a write answers {write}")
        return True
    shutil.rmtree(store.parent, ignore_errors=True)
    away.rename(store.parent)
    start_empty()
    read = status_of(lambda: node.call("GET", "/v1/regions/r/records/a"))
    print(f"the node refuses to start; with the volume back, the record answers {read}")
    return read != 200


if "--inside" in sys.argv:
    staged(main)
if subprocess.run(["unshare", "-rn", "true"]).returncode:
    print("set-up failed: no network namespace")
    sys.exit(2)
os.execvp("unshare", ["unshare", "-rn", sys.executable, __file__, "--inside"])
