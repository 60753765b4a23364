"""The back office writes an id of a tablet of 0.2.0, and the tablet downloads that. The tablet's
first write is to that id, offline: it deletes the record, or adds the key that was deleted. It is
upgraded, and syncs. The write keeps its number, 1, as its time, and loses to the back office's,
which now has the time 1 too. The deleted record is back, and the capture is gone.

Right: a write beats every write that its writer knew of. CONTROL=1 syncs before the upgrade.
"""

import os
import shutil

from bucket import staged, vectors
from rig import binary, status_of


def loses(rig, node, name):
    tablet, id_, photo = rig.tablet(name, node.url), f"{name}/k", vectors(1, seed=1)
    tablet.kill()
    shutil.rmtree(rig.dir / name)
    tablet.args[0] = os.environ["CELLSYNC_0_2_0_BIN"]
    tablet.start()
    node.upsert("r", [id_], photo)
    tablet.sync()
    assert id_ in tablet.ids(photo[0])
    if name == "delete":
        tablet.call("POST", "/v1/delete", {"ids": [id_]})
    else:
        node.delete("r", [id_])
        tablet.sync()
        tablet.add(photo, key="k")
    if os.environ.get("CONTROL"):
        tablet.sync()
    tablet.args[0] = binary()
    tablet.restart()
    overruled = tablet.sync()["overruled_writes"]
    is_found = id_ in tablet.ids(photo[0])
    in_cloud = status_of(lambda: node.call("GET", f"/v1/regions/r/records/{name}%2Fk")) == 200
    print(f"after its {name}: on the tablet {is_found}, in the cloud {in_cloud}, {overruled=}")
    return [is_found, in_cloud] != [name == "add"] * 2


def main(rig, _):
    node, _ = rig.pair(vectors(20))
    return any([loses(rig, node, "delete"), loses(rig, node, "add")])


staged(main)
