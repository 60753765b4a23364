"""After `restore --accept-loss`, the back office repeats a patch of a tablet's capture, and then
overwrites that record by an import. The tablet sends its lost capture again, which rightly loses
to the import. But the node logs the earlier patch again behind it, over the imported payload.

Right: a confirmed write is kept, and a resend undoes none of the back office's. The record has the
imported payload. CONTROL=1 writes the same record by an upsert.
"""

import json
import os

from bucket import node_on, staged, vectors


def main(rig, _):
    live, new, photos = rig.dir / "live", rig.dir / "live-2", vectors(3, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)

    def capture(photo):
        record = {"key": "k", "vector": photo, "payload": {"by": "tablet"}}
        tablet.call("POST", "/v1/add", {"records": [record]})
        tablet.sync()

    def in_cloud():
        return node.call("GET", "/v1/regions/r/records/t%2Fk")["payload"]["by"]

    capture(photos[0])
    rig.cli("backup", "--store", live, new)
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    capture(photos[1])
    node.kill()
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()

    node.change("r", patch=[{"id": "t/k", "payload": {"by": "patch"}}])
    record = {"id": "t/k", "vector": photos[2].tolist(), "payload": {"by": "import"}}
    if os.environ.get("CONTROL"):
        node.change("r", upsert=[record])
    else:
        (rig.dir / "rows.jsonl").write_text(json.dumps(record) + "\n")
        rig.cli("import", "--region", "r", "--overwrite", rig.dir / "rows.jsonl")
    assert in_cloud() == "import"

    tablet.sync()
    payloads = [in_cloud(), tablet.search(photos[2], 1)["hits"][0]["payload"]["by"]]
    print(f"the cloud and the tablet have the payloads of {payloads}")
    return payloads != ["import"] * 2


staged(main)
