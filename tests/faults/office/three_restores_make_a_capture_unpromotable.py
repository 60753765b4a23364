"""A restore undoes a promotion, and a backup is taken. Later a much older backup is restored by
mistake, and then that newer one.

Each restore has its `--lost-store`, and succeeds. The region has no record of the capture, and
nobody has deleted it. Yet `promote` now skips it, as the log has forgotten that the first promotion
was undone. So no other tablet can get it that way.

Right: `promote` takes each live held capture that it names.
"""

import os
import time

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    stores = [rig.dir / "live"]
    node = node_on(rig, stores[0])
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)

    def back_up(name):
        rig.cli("backup", "--store", stores[-1], rig.dir / name)

    def restore(name):
        node.kill()
        time.sleep(3)
        stores.append(rig.dir / f"live-{len(stores) + 1}")
        rig.cli("backup", "--store", rig.dir / name, stores[-1])
        rig.cli("restore", "--store", stores[-1], "--lost-store", stores[-2])
        node.args[node.args.index("--store") + 1] = str(stores[-1])
        node.start()

    def promote():
        cursor = node.call("GET", "/v1/regions/r/captures")["next"]
        return node.call("POST", "/v1/regions/r/promote", {"ids": ["t/k"], "cursor": cursor})[
            "promoted"
        ]

    back_up("oldest")
    tablet.add(vectors(1, seed=1), key="k"), tablet.sync()
    back_up("middle")
    assert promote()
    restore("middle"), back_up("newest")
    if not os.environ.get("CONTROL"):
        restore("oldest")
    restore("newest")
    promoted, read = promote(), status_of(lambda: node.call("GET", "/v1/regions/r/records/t%2Fk"))
    print(f"promote takes {promoted}, and the record then answers {read}")
    return read != 200


staged(main)
