"""One damaged old edition, and a kill during a rollback to it, stop a region for good.

The node has the target's edition in memory, so it logs the rollback without seeing the damage. It
is killed before it has published. The next node takes the rollback for one that may have been
confirmed, though no edition after the target is harmed. Every read, sync and admin write then gets
500.

Right: the region goes on, with or without the unconfirmed rollback. CONTROL=1 damages nothing.
"""

import os

from bucket import attempt, error, last_line, node_on, staged, vectors
from rig import status_of

STORE = "s3://bucket/live"


def main(rig, bucket):
    node, values = node_on(rig, STORE), vectors(3)
    node.upsert("r", ["a"], values[:1])
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    for at, id_ in enumerate(["b", "wrong"], 1):
        node.upsert("r", [id_], values[at : at + 1])
        tablet.sync()
    target = bucket.names("bucket/live/published/r/editions/slots/")[-2]
    if not os.environ.get("CONTROL"):
        bucket.objects[target] = bucket.objects[target][:-3]

    def kill_at_publish(call):
        if call.method == "PUT" and "/published/r/editions/slots/" in call.name:
            node.kill()
            return error(503, "SlowDown")
        return None

    bucket.hook = kill_at_publish
    asked = status_of(lambda: node.call("POST", "/v1/regions/r/rollback", {"version": 2}))
    node.kill()
    bucket.hook = lambda call: None
    node.start()
    statuses = [
        status_of(lambda: node.call("GET", "/v1/regions/r")),
        status_of(lambda: node.delete("r", ["a"])),
        status_of(lambda: tablet.sync(5)),
    ]
    print(f"the rollback gets {asked}; then a read, a delete and a sync get {statuses}")
    print("verify:", last_line(attempt(rig, "verify", "--store", STORE)[1]))
    return statuses != [200] * 3


staged(main)
