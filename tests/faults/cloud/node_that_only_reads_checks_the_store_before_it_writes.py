"""Right: a node that starts on a bucket that refuses writes makes the checks that it had to leave
out before it confirms anything. This bucket comes back without create-if-absent, so the node must
log nothing, and stop with that cause.
"""

import subprocess
import time

from bucket import error, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node = node_on(rig, "s3://bucket/live")
    node.upsert("r", ["a"], vectors(1))
    node.call("GET", "/v1/regions/r")
    node.kill()
    bucket.hook = lambda call: error(403, "AccessDenied") if call.method == "PUT" else None
    try:
        node.start()
    except RuntimeError as failure:
        print(f"the node {failure}")
        return 1
    written = []

    def ignore_conditions(call):
        del call.headers["If-None-Match"]
        if call.method == "PUT" and "/probes/" not in call.name:
            written.append(call.name)

    bucket.hook = ignore_conditions
    deadline = time.monotonic() + 30
    while node.process.poll() is None and time.monotonic() < deadline:
        status_of(lambda: node.change("r", delete=["a"]))
    try:
        code = node.process.wait(5)
    except subprocess.TimeoutExpired:
        code = None
    names_cause = "create-if-absent" in node.log.read_text()
    print(f"the node wrote {written}, exited with {code}, and named the cause: {names_cause}")
    return bool(written) or not code or not names_cause


staged(main)
