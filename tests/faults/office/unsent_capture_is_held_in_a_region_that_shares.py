"""After `restore --accept-loss`, captures that no cloud ever had are held in a region that shares.

A region once held a tablet's capture. It is then set to `share`, the tablet syncs, and a backup is
made. While the cloud is down the tablet takes five photos, and its sync finds no node. After the
restore, which lost nothing, it tells the cloud that those were held. No other tablet finds them.

Right: they are shared, as the region has shared since before they were made, in every history.
With CONTROL=1 the tablet tries no sync while the cloud is down.
"""

import os

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, new, photos = rig.dir / "live", rig.dir / "live-2", vectors(5, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    tablet, other = rig.tablet("t", node.url), rig.tablet("other", node.url)
    tablet.add(vectors(1, seed=2)), tablet.sync(60)
    rig.cli("region", "r", "--captures", "share")
    tablet.sync(60)
    rig.cli("backup", "--store", live, new)
    node.kill()
    ids = tablet.add(photos)
    if not os.environ.get("CONTROL"):
        assert status_of(lambda: tablet.sync(2)) != 200
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    assert tablet.sync(60)["pending"] == 0
    other.sync(60)
    found = set(other.ids(photos[0])) & set(ids)
    print(f"another tablet finds {len(found)} of the {len(ids)} new captures")
    return found != set(ids)


staged(main)
