"""The nodes are upgraded, and a tablet is still on 0.3.0, as the manual's order has it. The back
office promotes its held captures by mistake, and rolls that back. The tablet syncs, and stops
finding them. It is then upgraded and syncs again, and still lacks them, with `complete: true`,
though the cloud holds them as live. Needs CELLSYNC_0_3_0_BIN.

Right: a capture stays in its tablet's searches until it is deleted or overwritten, at the latest
once the tablet is upgraded and in step. CONTROL=1 upgrades the tablet before it hears of the
rollback.
"""

import os

from bucket import node_on, staged, vectors
from rig import Tablet, binary

PHOTOS = vectors(5, seed=1)


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    good = node.change("r", upsert=[{"id": "a", "vector": vectors(1)[0]}])
    token = rig.cli("enroll", "t", "--region", "r")
    env = os.environ | {"CELLSYNC_TOKEN": token, "CELLSYNC_LOCAL_KEY": node.key}
    args = ["device", "--dir", rig.dir / "t", "--cloud", node.url, "--manual-sync"]
    tablet = Tablet(args, env, node.key, rig.dir / "t.log")
    tablet.args[0] = os.environ["CELLSYNC_0_3_0_BIN"]
    rig.servers.append(tablet)
    tablet.start()
    ids = tablet.add(PHOTOS)
    tablet.sync(30)

    node.call("POST", "/v1/regions/r/promote", {"ids": ids})
    rig.cli("rollback", "--region", "r", good)
    if not os.environ.get("CONTROL"):
        tablet.sync(30)
    tablet.args[0] = binary()
    tablet.restart()
    assert tablet.sync(30)["complete"]

    found = sum(id_ in tablet.ids(photo) for id_, photo in zip(ids, PHOTOS, strict=True))
    live = node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"]
    assert len(live) == len(ids)
    print(f"the upgraded tablet finds {found} of its {len(ids)} live captures")
    return found != len(ids)


staged(main)
