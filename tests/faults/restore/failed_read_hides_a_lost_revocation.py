"""A failed read of the lost store's audit turns off the check for lost revocations.

The lost store's control log lacks its last slot, a revocation. Its audit shows that, so the restore
rightly stops and asks for --accept-loss. But if the bucket fails one read under audit/ meanwhile,
the restore drops that error, exits 0 with no warning, and the revoked tablet syncs again.

Right: the failed read is retried or fails the restore.
"""

import os

from bucket import attempt, error, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node = node_on(rig, "s3://b/live")
    rig.load("r", vectors(50))
    stolen = rig.tablet("stolen", node.url)
    rig.cli("backup", "--store", "s3://b/live", "s3://b/live-2")
    rig.cli("revoke", "stolen")
    rig.cli("audit")
    node.kill()
    del bucket.objects[bucket.names("b/live/control/slots/")[-1]]

    left = [] if os.environ.get("CONTROL") else [error(400, "RequestTimeout")]
    bucket.hook = lambda call: (
        left.pop() if left and call.name.startswith("b/live/audit/") else None
    )
    code, said = attempt(rig, "restore", "--store", "s3://b/live-2", "--lost-store", "s3://b/live")
    if code:
        print(f"the restore stopped: {last_line(said)}")
        return 0
    node.args[node.args.index("s3://b/live")] = "s3://b/live-2"
    node.start()
    answer = status_of(lambda: stolen.sync(5))
    print(f"the restore exits 0 without --accept-loss, and the revoked tablet's sync gets {answer}")
    return answer == 200


staged(main)
