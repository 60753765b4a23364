"""A cloud was begun under a calendar that was 20 s fast, so a capture gets a time that is 20 s
ahead. The tablet is replaced, and its replacement corrects that capture offline, 6 s later. The
node's calendar is set right. The replacement syncs only once the capture's time has come. Its
correction is then dated by the right calendars and not by the store's time, and loses to what it
corrects.

Right: the conflict is listed whichever write wins, and both can be read. With CONTROL=1 the
calendar is never fast, and the later must win. Needs faketime and unshare.
"""

import os
import time

from boots import add, boot, close, delete, found, is_listed
from bucket import node_on, staged, vectors

LEAD_S = 20


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    close(node)
    node.discard_cloud()
    boot(rig, node, None if os.environ.get("CONTROL") else f"+{LEAD_S}")
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    first, spare = (rig.tablet_on(it, node.url, token, ["--manual-sync"]) for it in "ab")
    spare.sync(60), close(spare)
    add(first, "k", "old"), first.sync(60), close(first)
    time.sleep(6)
    spare.start()
    delete(spare, "k"), add(spare, "k", "new")
    close(node), boot(rig, node)
    time.sleep(LEAD_S)
    overruled = spare.sync(60)["overruled_writes"]
    print(f"the replacement finds {found(spare)}; overruled: {overruled}")
    return not is_listed(rig, node, spare, is_own=True)


staged(main)
