"""A listing that S3 answers with 200 and an <Error> body passes for an empty listing.

S3 may send its status before it meets a fault, and then puts the error in the body. One such answer
to one listing has these effects:

- a first `backup`, such as step 2 of a restore, exits 0 with none of a region's blobs; - an update
exits 0 without the control log's new slots, so without a revocation; - `restore --lost-store` exits
0 and counts 60 captures as carried over, but hasn't copied their bytes.

Right: such an answer is retried, or fails the command.
"""

import os

from bucket import attempt, error, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    def once(prefix, *args):
        """Runs a command, whose first listing of `prefix` fails in that way."""
        left = (
            [] if os.environ.get("CONTROL") else [error(200, "InternalError", "Please try again.")]
        )
        bucket.hook = lambda call: (
            left.pop()
            if left and call.query.get("prefix") == prefix and "delimiter" not in call.query
            else None
        )
        code, said = attempt(rig, *args)
        assert not left, f"{prefix} was never listed"
        print(f"{args[0]} exits {code}: {last_line(said)}")
        if code:
            rig.cli(*args)

    node, wrongs = node_on(rig, "s3://b/live"), []
    rig.load("r", vectors(500, 384))
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    rig.cli("enroll", "stolen", "--region", "r")
    backup = ["backup", "--store", "s3://b/live", "s3://b/nightly"]

    once("live/published/r/blobs/", *backup)
    if attempt(rig, "verify", "--store", "s3://b/nightly")[0]:
        wrongs.append("a first backup exits 0 without its blobs")
    rig.cli(*backup)

    rig.cli("revoke", "stolen")
    once("live/control/slots/", *backup)
    if len(bucket.names("b/nightly/control/slots/")) < len(bucket.names("b/live/control/slots/")):
        verdict = attempt(rig, "verify", "--store", "s3://b/nightly")[0]
        wrongs.append(f"an update exits 0 without a revocation, and verify exits {verdict}")
    rig.cli(*backup)

    tablet.add(vectors(60, 384, seed=1))
    tablet.sync()
    node.kill()
    once("live/uploads/", "restore", "--store", "s3://b/nightly", "--lost-store", "s3://b/live")
    node.args[node.args.index("s3://b/live")] = "s3://b/nightly"
    node.start()
    if (status := status_of(lambda: node.feed("r"))) != 200:
        wrongs.append(f"a restore exits 0 without the captures' bytes, and the feed gets {status}")
    print("; ".join(wrongs) or "all three are whole")
    return bool(wrongs)


staged(main)
