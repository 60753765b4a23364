"""A tablet's folder is backed up with 1,000 unsent captures. It makes one more and syncs, so
all take effect. The back office later deletes 100 of them. The folder is put back from the backup.
Its survey shows that the cloud has all 1,000, but it uploads each again, and counts those 100 in
`overruled_writes`, for which an app is told to say "A change had no effect."

Right: writes that the cloud says it has aren't sent again, and the back office's delete of a
confirmed capture overrules nothing. With CONTROL=1 the tablet makes no capture after the backup.
"""

import os
import shutil

from boots import close
from bucket import node_on, staged, vectors
from link import Link

PHOTOS = vectors(1000, seed=1)


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    tablet.sync()
    ids = tablet.add(PHOTOS)
    close(tablet), shutil.copytree(rig.dir / "t", rig.dir / "backup"), tablet.start()
    if not os.environ.get("CONTROL"):
        tablet.add(vectors(1, seed=2))
    tablet.sync()
    node.delete("r", ids[:100])
    assert tablet.sync()["overruled_writes"] == 0

    close(tablet), shutil.rmtree(rig.dir / "t")
    shutil.copytree(rig.dir / "backup", rig.dir / "t"), tablet.start()
    before = link.carried[0]
    overruled = tablet.sync()["overruled_writes"]
    sent = link.carried[0] - before
    print(f"the restored folder sent {sent} bytes, and counts {overruled} overruled writes")
    return overruled > 0 or sent > PHOTOS.nbytes / 2


staged(main)
