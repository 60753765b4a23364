"""A moved tablet whose folder is erased sends its next captures to the region that it has left.

A move gives no new token, and the token names the region of the enrolment. The app guide lets an
app back up nothing, and keep its token in the key store. Here the tablet finishes its move from
`old`, which shares, to `new`, which holds. Its folder is erased, and it works offline. Its captures
then reach every tablet of `old` unreviewed, never reach the feed of `new`, and leave its own search
at the first sync.

Right: captures that are made after a finished move go to the tablet's present region, and it goes
on finding them. Refusing the adds or the token is right too. CONTROL=1 gives the erased tablet a
new token.
"""

import os
import shutil

from boots import close
from bucket import staged, vectors
from rig import status_of

CAPTURES = 20


def main(rig, _):
    node, points = rig.node(), vectors(200 + CAPTURES)
    rig.load("old", points[:100])
    rig.load("new", points[100:200])
    rig.cli("region", "old", "--captures", "share")
    rig.cli("region", "new", "--captures", "hold")
    tablet, stranger = rig.tablet("t", node.url, "old"), rig.tablet("s", node.url, "old")
    tablet.sync()
    rig.cli("reassign", "t", "--region", "new")
    assert list(tablet.sync()["versions"]) == ["new"]
    tablet.sync()

    close(tablet)
    shutil.rmtree(rig.dir / "t")
    if os.environ.get("CONTROL"):
        tablet.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "t", "--region", "new", "--replace")
    tablet.start()
    ids, captures = [], points[200:]
    if status_of(lambda: ids.extend(tablet.add(captures))) != 200 or status_of(tablet.sync) != 200:
        print("the adds or the token were refused")
        return 0
    stranger.sync()

    own, leaked = (
        sum(id_ in it.ids(vector) for id_, vector in zip(ids, captures, strict=True))
        for it in (tablet, stranger)
    )
    fed = len(node.feed("new"))
    print(
        f"of {CAPTURES} captures, its region's feed has {fed}, it finds {own}, and a tablet of "
        f"`old` finds {leaked}"
    )
    return leaked > 0 or own < CAPTURES or fed < CAPTURES


staged(main)
