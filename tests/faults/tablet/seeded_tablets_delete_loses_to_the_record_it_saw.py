"""A tablet is imaged again and seeded from a bundle, with its calendar a day behind. Offline it
finds two of its old captures, deletes one and corrects the other. It is rebooted, and the
network sets its calendar before the sync. Both writes lose to the very records that it had
shown. Needs faketime and unshare.

Right: a write to an id beats every write that its writer knew of.
"""

import os
import shutil

from boots import add, boot, close, delete, found
from bucket import node_on, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "gone", "old"), add(tablet, "fixed", "old"), tablet.sync()
    close(tablet)
    shutil.rmtree(rig.dir / "t")
    rig.cli("bundle", "--region", "r", rig.dir / "bundle")
    tablet.args += ["--seed", str(rig.dir / "bundle")]
    boot(rig, tablet, None if CONTROL else "-1d")
    assert found(tablet) == {"t/gone": "old", "t/fixed": "old"}
    delete(tablet, "gone"), delete(tablet, "fixed"), add(tablet, "fixed", "new")
    close(tablet)
    del tablet.args[-2:]
    boot(rig, tablet)
    overruled = tablet.sync()["overruled_writes"]
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}; overruled: {overruled}")
    return not here == there == {"t/fixed": "new"}


staged(main)
