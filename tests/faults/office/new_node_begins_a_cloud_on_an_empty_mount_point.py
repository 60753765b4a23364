"""A node starts with an empty cache while its store's volume isn't mounted, as a new container
does.

It begins a new cloud in the mount point, and confirms the back office's writes. They vanish
when the volume is back.

Right: a confirmed write is kept whatever happens to a node's disk. Beginning a new cloud takes a
word from the operator. A store that no node has seen before can't be told from this one in any
other way.
"""

import os
import re
import shutil

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    store, away = rig.dir / "volume/store", rig.dir / "away"
    node = node_on(rig, store)
    node.upsert("r", ["a"], vectors(1))
    node.kill()
    store.parent.rename(away)
    node.log.unlink()
    if not os.environ.get("CONTROL"):
        shutil.rmtree(rig.dir / "node0")
    try:
        node.start()
    except RuntimeError:
        return print("the node refuses to start")
    write = status_of(lambda: node.upsert("r", ["b"], vectors(1, seed=1)))
    has_warned = bool(re.search("new cloud|empty", node.log.read_text()))
    node.kill()
    shutil.rmtree(store.parent)
    away.rename(store.parent)
    node.start()
    read = status_of(lambda: node.call("GET", "/v1/regions/r/records/b"))
    print(
        f"the write answered {write}; with the volume back, its record answers {read}; the node "
        f"warned: {has_warned}"
    )
    return write == 200 and read != 200


staged(main)
