"""A node that runs on a snapshot ignores the mark of a restore that has begun, and serves a revoked
tablet.

A node with an empty cache runs on a snapshot. `restore --lost-store` marks the store as unrestored,
carries a region's later captures over, and is killed before the control log. The node never reads
the mark again. A tablet that the lost store had revoked now downloads captures from after its
revocation.

Right: the store serves no tablet while it is marked, or the restore is refused while a node runs.
"""

import os
import shutil
import subprocess
import time

from bucket import error, node_on, staged, vectors
from rig import binary, status_of


def main(rig, bucket):
    node = node_on(rig, "s3://b/live")
    node.upsert("r", ["x", "y"], vectors(2))
    tablet, stolen = rig.tablet("t", node.url), rig.tablet("stolen", node.url)
    node.kill()
    for name in bucket.names("b/live/"):
        copy = name.replace("live", "snapshot", 1)
        bucket.objects[copy], bucket.dates[copy] = bucket.objects[name], bucket.dates[name]
    node.start()
    rig.cli("revoke", "stolen")
    photo = vectors(1, seed=1)
    [capture] = tablet.add(photo)
    tablet.sync()
    node.kill()
    shutil.rmtree(node.args[node.args.index("--cache") + 1])
    node.args[node.args.index("s3://b/live")] = "s3://b/snapshot"
    node.start()
    stolen.sync()

    def kill(call):
        if call.method == "PUT" and call.name.startswith("b/snapshot/control/"):
            restore.kill()
            return error(500, "InternalError")
        return None

    bucket.hook = kill
    command = [binary(), "restore", "--store", "s3://b/snapshot", "--lost-store", "s3://b/live"]
    restore = subprocess.Popen(
        command, env=rig.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    restore.wait(170)
    bucket.hook = lambda call: None
    if os.environ.get("CONTROL"):
        node.restart()
    time.sleep(3)
    answer = status_of(lambda: stolen.sync(5))
    has_it = capture in stolen.ids(photo[0])
    print(f"the revoked tablet's sync gets {answer}; it has the later capture: {has_it}")
    return has_it


staged(main)
