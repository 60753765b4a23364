"""A segment of a 0.2.0 tablet's log goes missing. The tablet deletes, reuses and retries keys that
were in it, and is upgraded. Later the segment returns.

Right: its captures are sent once, and undo none of the later writes. There is no control, as
this release refuses to reuse such a key.
"""

from boots import close, delete
from bucket import staged
from frozen import old_tablet, thaw
from numbered import add_all, cloud_with, differs, fed, searched, shared
from rig import status_of

SEGMENT = "t/captures/a/00000001-000000000001.log"


def past(rig):
    node = cloud_with(rig, "share")
    tablet = old_tablet(rig, node, "0.2.0", region="a")
    tablet.sync()
    add_all(tablet, kept=1, deleted=2, reused=3, retried=4, late=5)
    close(tablet)
    (rig.dir / SEGMENT).rename(rig.dir / "away")

    tablet.start()
    delete(tablet, "deleted")
    add_all(tablet, reused=6, retried=4)
    # The first sync says that it has left writes behind.
    status_of(lambda: tablet.sync(60))
    assert fed(node) == [4, 6]


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    tablet = thawed.tablet(node)
    is_pending = tablet.status()["pending"] > 0
    delete(tablet, "late")
    # The delete's time is final by now, so the add must not be lifted above it.
    status_of(lambda: tablet.sync(60))
    tablet.kill()
    (rig.dir / "away").rename(rig.dir / SEGMENT)

    tablet.start()
    left = {"kept": 1, "reused": 6, "retried": 4}
    return differs(
        (is_pending, True),
        (tablet.sync()["pending"], 0),
        (searched(tablet), left),
        (shared(node), left),
        (fed(node), [1, 2, 3, 4, 5, 6]),
    )


staged(main)
