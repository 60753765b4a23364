"""After `restore --accept-loss`, a patch of an old capture replaces the payload of a new one.

Offline, a tablet takes a photo anew under the same key. The store is lost, with none of that
tablet's writes. After the restore the back office patches the old record, which is all that it has
ever seen. The tablet, still in the same open, syncs. Its add is taken for a resend, so the patch is
logged again: the new photo has the old one's patched payload, and no write counts as overruled.

Right: the present open's unsent writes pass the admin writes since the restore, as they do with
CONTROL=1, where the back office upserts.
"""

import os

from bucket import node_on, staged, vectors


def main(rig, _):
    live, new, photos = rig.dir / "live", rig.dir / "live-2", vectors(2, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)

    def capture(photo, payload):
        record = {"key": "k", "vector": photo, "payload": payload}
        tablet.call("POST", "/v1/add", {"records": [record]})

    capture(photos[0], "old photo"), tablet.sync()
    rig.cli("backup", "--store", live, new)
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    capture(photos[1], "new photo")
    node.kill()
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    edit = {"id": "t/k", "payload": "old photo, reviewed"}
    if os.environ.get("CONTROL"):
        node.change("r", upsert=[edit | {"vector": photos[0]}])
    else:
        node.change("r", patch=[edit])
    overruled = tablet.sync()["overruled_writes"]
    hit = tablet.search(photos[1], 1)["hits"][0]
    payloads = [node.call("GET", "/v1/regions/r/records/t%2Fk")["payload"], hit["payload"]]
    print(f"the new photo scores {hit['score']:.2f}, with {payloads}; overruled: {overruled}")
    return payloads != ["new photo"] * 2


staged(main)
