"""After `restore --lost-store`, the status calls every tablet never seen, and a finished wipe still
to come.

A lost tablet never connects again, so the only record that its wipe reached it is gone for good.

Right: the status says after the restore what it said before of the wipe, and knows that the other
tablet has connected.
"""

import os

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    lost = rig.tablet("lost", node.url)
    lost.sync(30)
    rig.tablet("t", node.url).sync(30)
    rig.cli("revoke", "lost", "--wipe")
    status_of(lambda: lost.sync(10))
    assert lost.status()["count"] == 0
    before = node.call("GET", "/v1/devices/lost")["reason"]
    node.process.terminate()
    node.process.wait()

    if not os.environ.get("CONTROL"):
        rig.cli("backup", "--store", live, new)
        rig.cli("restore", "--store", new, "--lost-store", live)
    node = node_on(rig, live if os.environ.get("CONTROL") else new)
    after, condition = (
        node.call("GET", "/v1/devices/lost")["reason"],
        node.call("GET", "/v1/devices/t")["condition"],
    )
    print(f"the wiped tablet: {before!r}, and then {after!r}; the other is {condition}")
    return after != before or condition == "never_seen"


staged(main)
