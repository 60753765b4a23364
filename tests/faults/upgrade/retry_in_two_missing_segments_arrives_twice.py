"""A tablet of 0.2.0 adds a capture, whose segment goes missing. So does that of the retry. Both
return after the upgrade.

Right: the capture arrives once.
"""

import shutil

from boots import close
from bucket import staged
from frozen import old_tablet, thaw
from numbered import add_all, cloud_with, differs, fed

LOG = "t/captures/a"


def past(rig):
    tablet = old_tablet(rig, cloud_with(rig, "hold"), "0.2.0", region="a")
    close(tablet)
    (rig.dir / "away").mkdir()
    for _ in range(2):
        tablet.start()
        add_all(tablet, retried=1)
        close(tablet)
        shutil.move(max((rig.dir / LOG).glob("*.log")), rig.dir / "away")


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    tablet = thawed.tablet(node)
    tablet.kill()
    for segment in (rig.dir / "away").iterdir():
        segment.rename(rig.dir / LOG / segment.name)
    tablet.start()
    tablet.sync()
    return differs((fed(node), [1]))


staged(main)
