"""The store loses a published blob of a region, which a node makes again within seconds. Before it
has, the operator rolls back a mistaken upsert, to a version that is seconds old.

The rollback gets 410, which says that the version is gone for good, and the command gives up. The
same rollback works once the blob is back. With a flipped bit in place of the loss, it gets 500.

Right: the command succeeds, or fails with 503. With CONTROL=1 no blob is lost.
"""

import shutil
import time

from boots import close
from bucket import attempt, last_line, node_on, staged, vectors
from steps import CONTROL


def main(rig, _):
    live, points = rig.dir / "live", vectors(3000)
    node = node_on(rig, live)
    rig.load("r", points)
    good, before = node.call("GET", "/v1/regions/r")["version"], set(live.rglob("*"))
    node.upsert("r", [f"mistake-{n}" for n in range(400)], points[:400] + 0.1)
    node.call("GET", "/v1/regions/r"), close(node)

    blobs = [it for it in set(live.rglob("*")) - before if it.is_file() and "/blobs/" in str(it)]
    CONTROL or max(blobs, key=lambda it: it.stat().st_size).unlink()
    shutil.rmtree(node.log.with_suffix("")), node.start()

    code, said = attempt(rig, "rollback", "--region", "r", good)
    time.sleep(10 if code else 0)
    print("a later rollback says:", last_line(attempt(rig, "rollback", "--region", "r", good)[1]))
    print(f"the first exits with {code}: {last_line(said)}")
    return code != 0 and "HTTP 503" not in said


staged(main)
