"""After `restore --lost-store`, the audit lacks admin writes that took effect and still hold.

After the backup, a named key sets a region to hold its captures, and acknowledges its feed. The
audit lists both. The restore carries the setting over, and the lost store is sound. But the
restored audit is made again from the control log and the regions' logs alone, and such writes are
only in the lost store's own audit. So nothing says any more who changed the region's mode.

Right: "A write that took effect is listed exactly once."
"""

import os
from collections import Counter

from bucket import node_on, staged, vectors


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node = node_on(rig, live)
    node.upsert("r", ["a", "b"], vectors(2))
    key = rig.cli("keys", "create", "--name", "mallory").split()[-1]

    def back_up():
        rig.cli("backup", "--store", live, new)

    def audit():
        return Counter(
            (it["key"], it["action"])
            for it in node.call("GET", "/v1/audit")["entries"]
            if it.get("key") == "mallory"
        )

    back_up()
    node.call("PUT", "/v1/regions/r", {"captures": "hold"}, key=key)
    node.call("POST", "/v1/regions/r/changes", {"delete": ["a"]}, key=key)
    before = audit()
    assert len(before) == 2, before
    if os.environ.get("CONTROL"):
        back_up()
    node.kill()
    rig.cli("restore", "--store", new, "--lost-store", live)
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    assert node.call("GET", "/v1/regions/r")["captures"] == "hold"
    after = audit()
    print(
        f"the setting holds; the audit has lost {list(before - after)} and doubled "
        f"{list(after - before)}"
    )
    return after != before


staged(main)
