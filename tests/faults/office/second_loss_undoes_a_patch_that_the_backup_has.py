"""After a second `restore --accept-loss`, a resend undoes a patch that the backup has.

A restore loses a tablet's correction. The operator repeats a patch of it, and takes a backup before
letting tablets in. The patch outlives the resend. That store is lost too. The new backup has the
patch, so there is nothing to repeat, but the second resend undoes it.

Right: a resent write undoes none of the back office's. With CONTROL=1 the back office upserts.
"""

import os

from bucket import node_on, staged, vectors


def main(rig, _):
    stores, photos = [rig.dir / f"store{at}" for at in range(3)], vectors(2, seed=1)
    node = node_on(rig, stores[0])
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)

    def capture(photo):
        record = {"key": "k", "vector": photo, "payload": "with a customer's name"}
        tablet.call("POST", "/v1/add", {"records": [record]})
        tablet.sync()

    def restore(at):
        node.kill()
        rig.cli("restore", "--store", stores[at], "--accept-loss")
        node.args[node.args.index(str(stores[at - 1]))] = str(stores[at])
        node.start()

    def payload():
        return node.call("GET", "/v1/regions/r/records/t%2Fk")["payload"]

    capture(photos[0])
    rig.cli("backup", "--store", stores[0], stores[1])
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    capture(photos[1]), restore(1)
    edit = {"id": "t/k", "payload": "redacted"}
    if os.environ.get("CONTROL"):
        node.change("r", upsert=[edit | {"vector": photos[1]}])
    else:
        node.change("r", patch=[edit])
    rig.cli("backup", "--store", stores[1], stores[2])
    tablet.sync(), restore(2)
    assert payload() == "redacted"
    tablet.sync()
    print(f"the cloud has the payload {payload()!r}")
    return payload() != "redacted"


staged(main)
