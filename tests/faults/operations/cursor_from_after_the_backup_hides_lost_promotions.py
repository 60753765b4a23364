"""A cursor that was handed out after the backup still works, so lost promotions are never repeated.

Captures arrive in the evening, the backup runs at night, and the manual's job promotes them in the
morning and saves its cursor. A restore undoes the promotions. But the cursor names a slot that the
backup has, so it gets no 410. The job's next run reads nothing, and acknowledges the captures,
which can then expire unpromoted.

Right: a cursor answers 410 "if the cloud was put back to a backup from before it", and the job then
reads from the start. CONTROL=1 has the captures arrive after the backup.
"""

import os

from bucket import node_on, staged, vectors
from rig import status_of

FEED = "/v1/regions/r/captures"


def run_job(node, cursor):
    query = f"?after={cursor}" if cursor else ""
    if status_of(lambda: node.call("GET", FEED + query)) == 410:
        query = ""
    page = node.call("GET", FEED + query)
    if ids := [capture["id"] for capture in page["captures"]]:
        node.call("POST", "/v1/regions/r/promote", {"ids": ids, "cursor": page["next"]})
    node.call("POST", f"{FEED}/ack", {"cursor": page["next"]})
    return page["next"]


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node = node_on(rig, live)
    rig.cli("collection", "--dim", 32)
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    ids = tablet.add(vectors(5))
    if not os.environ.get("CONTROL"):
        tablet.sync(30)
    rig.cli("backup", "--store", live, new)
    tablet.sync(30)
    cursor = run_job(node, None)
    assert node.call("GET", "/v1/regions/r")["count"] == len(ids)

    node.kill()
    rig.cli("restore", "--store", new, "--lost-store", live)
    node = node_on(rig, new)
    run_job(node, cursor)
    count = node.call("GET", "/v1/regions/r")["count"]
    print(f"after the job's next run, {count} of {len(ids)} acknowledged captures are promoted")
    return count != len(ids)


staged(main)
