"""After the night's backup, the office deletes a blurred capture. The tablet syncs, and takes it
again under the same key, which the cloud confirms. Then the store is lost.

The operator follows "Restore without the old store", and at step 6 repeats the delete. Once the
tablet is let in, it sends the retake again, and that loses to the repeated delete. The cloud and
the tablet both drop a confirmed capture that nobody ever deleted. Step 9 lists no conflict.

Right: the retake is searched, or else `cellsync conflicts` lists its id. With CONTROL=1 the retake
has another key.
"""

import os

from boots import close
from bucket import node_on, staged, vectors

PHOTOS = vectors(2)


def main(rig, _):
    live, nightly, second = (rig.dir / it for it in ("live", "nightly", "live-2"))

    def add(key, vector, payload):
        record = {"key": key, "vector": vector, "payload": payload}
        tablet.call("POST", "/v1/add", {"records": [record]})
        tablet.sync(60)

    def payloads(server, path):
        hits = server.call("POST", path, {"vector": PHOTOS[1], "k": 10})["hits"]
        return [hit["payload"] for hit in hits]

    node = node_on(rig, live)
    node.call("PUT", "/v1/collection", {"dim": 32})
    tablet = rig.tablet("t", node.url)
    add("breaker-7", PHOTOS[0], "blurred")
    rig.cli("backup", "--store", live, nightly)
    rig.cli("delete", "--region", "r", "--yes", "t/breaker-7")
    tablet.sync(60)
    add("breaker-7b" if os.environ.get("CONTROL") else "breaker-7", PHOTOS[1], "retake")
    assert payloads(node, "/v1/regions/r/search") == ["retake"]

    close(node)
    rig.cli("backup", "--store", nightly, second)
    rig.cli("restore", "--store", second, "--accept-loss")
    node.args[3] = str(second)
    node.start()
    rig.cli("delete", "--region", "r", "--yes", "t/breaker-7")
    tablet.sync(60), tablet.sync(60)

    found = [payloads(node, "/v1/regions/r/search"), payloads(tablet, "/v1/search")]
    listed = rig.cli("conflicts", "--region", "r")
    print(f"the cloud and the tablet find {found}")
    print(f"the office's conflicts: {listed!r}; the app's: {tablet.status()['conflicts']}")
    return found != [["retake"]] * 2 and "t/breaker-7" not in listed


staged(main)
