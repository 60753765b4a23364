"""A write of a backup's mark that lands late makes the finished backup unusable.

The first PUT of `unfinished-backup` gets a gateway's 504, and is repeated. The backup finishes and
exits 0. Then the first PUT lands, as store-format.md allows: "A write may time out and land later".
The copy now passes for an interrupted one, which no command verifies, copies or restores.

Right: a backup that has exited 0 can be restored. CONTROL=1 never lets the first PUT land.
"""

import os

from bucket import attempt, error, last_line, node_on, staged, vectors

LIVE, NIGHTLY = "s3://b/live", "s3://b/nightly"


def main(rig, bucket):
    node, late = node_on(rig, LIVE), []
    node.upsert("r", ["a"], vectors(1))
    node.kill()

    def hook(call):
        if (call.method, call.name) == ("PUT", "b/nightly/unfinished-backup") and not late:
            late.append(call)
            return error(504, "GatewayTimeout")
        return None

    bucket.hook = hook
    rig.cli("backup", "--store", LIVE, NIGHTLY)
    if late and not os.environ.get("CONTROL"):
        with bucket.lock:
            bucket.decide(late[0])
    status, said = attempt(rig, "restore", "--store", NIGHTLY, "--accept-loss")
    print(f"restore exits {status}: {last_line(said)}")
    return bool(status)


staged(main)
