"""A node listens on loopback, as behind a proxy on its own machine. It restarts with an empty cache
while its store's volume isn't mounted.

It begins a new cloud in the mount point, is healthy, and confirms the office's delete and upsert.
Once the volume is back, the upsert is gone and the deleted record is found.

Right: the node refuses to start, or to confirm those writes. With CONTROL=1 it keeps its cache.
"""

import shutil

from boots import PHOTO, close, found
from bucket import node_on, staged
from rig import status_of
from steps import CONTROL


def main(rig, _):
    volume, away = rig.dir / "volume", rig.dir / "away"
    node = node_on(rig, volume / "store")
    node.change("r", upsert=[{"id": "old", "vector": PHOTO, "payload": "deleted"}])
    close(node), volume.rename(away), volume.mkdir()
    CONTROL or shutil.rmtree(node.log.with_suffix(""))
    try:
        node.start()
    except RuntimeError:
        return print("the node refuses to start")
    new = {"id": "new", "vector": PHOTO, "payload": "confirmed"}
    status = status_of(lambda: node.change("r", upsert=[new], delete=["old"]))

    close(node), shutil.rmtree(volume), away.rename(volume)
    shutil.rmtree(node.log.with_suffix("")), node.start()
    print(
        f"the change got {status}; with the volume back, the cloud finds "
        f"{found(node, '/v1/regions/r/search')}"
    )
    return status == 200


staged(main)
