"""After `restore --accept-loss`, a capture that is sent again undoes the patch that the operator
has repeated.

After the backup, a tablet takes a shared photo anew under the same key, and the back office patches
its payload. The store is lost. The operator restores, and repeats the patch, as the manual's last
step says. The cloud confirms it. The tablet then sends its capture again, and the patch is gone, in
silence. A repeated upsert would have held. All calendars are right.

Right: a resent write undoes none of the back office's. The record ends with the new vector and the
patched payload.
"""

import os

from bucket import node_on, staged, vectors


def main(rig, _):
    live, new, photos = rig.dir / "live", rig.dir / "live-2", vectors(2, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)

    def capture(photo):
        tablet.call(
            "POST",
            "/v1/add",
            {"records": [{"key": "k", "vector": photo, "payload": "with a customer's name"}]},
        )
        tablet.sync()

    def redact():
        if os.environ.get("CONTROL"):
            return node.change(
                "r", upsert=[{"id": "t/k", "vector": photos[1], "payload": "redacted"}]
            )
        return node.change("r", patch=[{"id": "t/k", "payload": "redacted"}])

    capture(photos[0])
    rig.cli("backup", "--store", live, new)
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    capture(photos[1]), redact(), tablet.sync()
    node.kill()
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    redact(), tablet.sync()
    payloads = [
        node.call("GET", "/v1/regions/r/records/t%2Fk")["payload"],
        tablet.search(photos[1], 1)["hits"][0]["payload"],
    ]
    print(f"the cloud and the tablet have the payloads {payloads}")
    return payloads != ["redacted"] * 2


staged(main)
