"""Once a log has lost its newest slots, as many later writes are confirmed and never take effect.

The slots were published, so the newest edition shows the loss, and `verify` names it. But a node
with an empty cache gives their numbers to new writes, which the publisher takes for published. A
confirmed delete leaves its record, and a confirmed upsert and a shared capture are in no version.
`verify` then says "sound", and `restore --accept-loss` mends nothing. LOST sets how many slots go
(1 will do).

Right: each write is refused, or is in every version from its answer on. CONTROL=1 loses nothing.
"""

import os
import shutil

from bucket import attempt, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    store, values = rig.dir / "live", vectors(9)
    node = node_on(rig, store)
    node.upsert("r", ["old"], values[:1])
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    for at in range(1, 5):
        node.upsert("r", [f"last{at}"], values[at : at + 1])
    node.call("GET", "/v1/regions/r")
    node.kill()
    shutil.rmtree(node.log.with_suffix(""))
    if not os.environ.get("CONTROL"):
        for slot in sorted(store.glob("regions/r/slots/*"))[-int(os.environ.get("LOST", 4)) :]:
            slot.unlink()
    print("verify before:", attempt(rig, "verify", "--store", store)[1].splitlines()[0])
    node.start()

    def has(id_):
        return status_of(lambda: node.call("GET", f"/v1/regions/r/records/{id_}")) == 200

    is_deleted = status_of(lambda: node.change("r", delete=["old"])) == 200
    is_upserted = status_of(lambda: node.upsert("r", ["new"], values[5:6])) == 200
    tablet.add(values[6:7], key="photo")
    status_of(lambda: tablet.sync(5))
    is_captured = tablet.status()["pending"] == 0
    for at in (7, 8):
        status_of(lambda at=at: node.upsert("r", [f"later{at}"], values[at : at + 1]))
    wrong = {
        "a confirmed delete left its record": is_deleted and has("old"),
        "a confirmed upsert is missing": is_upserted and not has("new"),
        "a confirmed capture is missing": is_captured and not has("t%2Fphoto"),
    }
    print([what for what, holds in wrong.items() if holds])
    print("verify after:", attempt(rig, "verify", "--store", store)[1].splitlines()[0])
    return any(wrong.values())


staged(main)
