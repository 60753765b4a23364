"""A cloud was begun under a fast calendar, so only the store's time orders writes. A tablet is
replaced, and its replacement corrects a capture offline. The cloud is then down for a while, which
the store's time doesn't count. Dated back by that outage, the correction would lose.

Right: the later write wins. With CONTROL=1 the cloud stays up. Needs faketime and unshare.
"""

import os
import time

from boots import add, boot, close, found
from bucket import node_on, staged, vectors


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    close(node)
    node.discard_cloud()
    boot(rig, node, "+1d")
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    first = rig.tablet_on("first", node.url, token, ["--manual-sync"])
    began = time.monotonic()
    add(first, "k", "old"), first.sync()
    spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
    add(spare, "k", "new")
    time.sleep(3)
    node.upsert("r", ["a"], vectors(1))
    if not os.environ.get("CONTROL"):
        close(node)
        time.sleep(5 + time.monotonic() - began)
        boot(rig, node)
    spare.sync()
    print(f"the replacement finds {found(spare)}")
    return found(spare) != {"t/k": "new"}


staged(main)
