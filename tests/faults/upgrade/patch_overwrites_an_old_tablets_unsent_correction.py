"""After `restore --accept-loss`, a patch replaces the payload of a 0.4.0 tablet's new photo.

The nodes are upgraded and the tablet isn't yet. Offline, it takes a photo anew under the same key.
The restore loses none of its writes, and the back office then patches the old record. The cloud
takes the correction for a resend: the new photo gets the old one's patched payload.

Right: the correction keeps its payload. With CONTROL=1 there is
no restore. It needs CELLSYNC_0_4_0_BIN.
"""

import os
import shutil

import boots
from bucket import node_on, staged, vectors


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.kill()
    shutil.rmtree(rig.dir / "t")
    tablet.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]
    tablet.start()
    boots.add(tablet, "k", "old photo"), tablet.sync(60)
    rig.cli("backup", "--store", live, new)
    boots.delete(tablet, "k"), boots.add(tablet, "k", "new photo")
    if not os.environ.get("CONTROL"):
        node.kill()
        rig.cli("restore", "--store", new, "--accept-loss")
        node.args[node.args.index(str(live))] = str(new)
        node.start()
    node.change("r", patch=[{"id": "t/k", "payload": "old photo, reviewed"}])
    tablet.sync(60), tablet.sync(60)
    found = [boots.found(tablet), boots.found(node, "/v1/regions/r/search")]
    print(f"the tablet and the cloud find {found}")
    return found != [{"t/k": "new photo"}] * 2


staged(main)
