"""The back office writes an id of a tablet of 0.2.0, and the tablet downloads that. The tablet's
first write is to that id, offline: it deletes the record, or adds the key that was deleted. It is
upgraded, and syncs. The write keeps its number, 1, as its time, and loses to the back office's,
which now has the time 1 too. The deleted record is back, and the capture is gone.

Right: a write beats every write that its writer knew of.
"""

from bucket import staged, vectors
from frozen import old_tablet, thaw
from rig import status_of

NAMES, PHOTOS = ("delete", "add"), vectors(1, seed=1)


def past(rig):
    node, _ = rig.pair(vectors(20))
    for name in NAMES:
        tablet, id_ = old_tablet(rig, node, "0.2.0", name), f"{name}/k"
        node.upsert("r", [id_], PHOTOS)
        tablet.sync()
        assert id_ in tablet.ids(PHOTOS[0])
        if name == "delete":
            tablet.call("POST", "/v1/delete", {"ids": [id_]})
        else:
            node.delete("r", [id_])
            tablet.sync()
            tablet.add(PHOTOS, key="k")


def loses(node, tablet, name):
    overruled = tablet.sync()["overruled_writes"]
    is_found = f"{name}/k" in tablet.ids(PHOTOS[0])
    in_cloud = status_of(lambda: node.call("GET", f"/v1/regions/r/records/{name}%2Fk")) == 200
    print(f"after its {name}: on the tablet {is_found}, in the cloud {in_cloud}, {overruled=}")
    return [is_found, in_cloud] != [name == "add"] * 2


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    return max(loses(node, thawed.tablet(node, name), name) for name in NAMES)


staged(main)
