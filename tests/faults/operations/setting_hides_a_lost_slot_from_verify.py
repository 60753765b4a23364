"""A region's log loses its newest slot, a published delete, and `verify` names the loss. A node
with an empty cache is then asked to change the region's settings.

In 0.4.0 that took the slot's number, and `verify` said "sound".
A later `restore --lost-store` found no delete to carry over, and the record was back with no
warning, also on a tablet that has applied the delete.

Right: the setting is refused or `verify` still fails, and no restore that claims to lose nothing
brings the record back. CONTROL=1 leaves the setting out.
"""

import os
import shutil

from boots import close, found
from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, backup = rig.dir / "live", rig.dir / "backup"
    node = node_on(rig, live)
    node.upsert("r", ["a", "deleted"], vectors(2))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, backup)
    node.change("r", delete=["deleted"])
    assert found(node, "/v1/regions/r/search") == {}
    node.kill(), shutil.rmtree(node.log.with_suffix(""))
    max(live.glob("regions/r/slots/*")).unlink()
    _, said = attempt(rig, "verify", "--store", live)
    assert "published slot" in said, said

    node.start()
    if not os.environ.get("CONTROL"):
        status_of(lambda: node.call("PUT", "/v1/regions/r", {"captures": "hold"}))
    status_of(lambda: tablet.sync(10))
    before = found(tablet)
    close(node)
    verified, said = attempt(rig, "verify", "--store", live)
    print("verify:", last_line(said))
    restored, said = attempt(rig, "restore", "--store", backup, "--lost-store", live)
    print("restore:", last_line(said))
    if not restored:
        node.args[node.args.index(str(live))] = str(backup)
        node.start(), tablet.sync(60)
    print(f"the tablet found {list(before)}, and now finds {list(found(tablet))}")
    return not verified or "deleted" in found(tablet)


staged(main)
