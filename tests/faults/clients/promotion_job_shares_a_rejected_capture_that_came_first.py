"""The manual's promotion job shares a capture that it has rejected, if an older one arrives later.

A tablet captures the key `pole-17` offline, and is mislaid. Its replacement captures it again,
and the job rejects that capture. The first tablet turns up, gets a new token and uploads its own,
which the job chooses and promotes with the page's cursor. Every tablet then gets the rejected one.

Right: the job shares no capture that it has rejected, so the id is skipped, or gets the chosen
content. With CONTROL=1 the first tablet's capture arrives before its replacement's.
"""

import os
import time

from bucket import staged, vectors

from cellsync.cloud import Cloud


def job(cloud, cursor):
    """As in docs/operations.md."""
    for page in cloud.captures("r", after=cursor, read_ahead=True):
        if faults := [capture.id for capture in page.captures if capture.payload["is_fault"]]:
            print(cloud.promote("r", faults, cursor=page.next))
        cursor = page.next
    if cursor:
        cloud.ack("r", cursor)
    return cursor


def main(rig, _):
    node, points = rig.node(), vectors(2)
    cloud = Cloud(node.url, node.key)
    cloud.set_collection(32)
    cloud.set_region("r", "hold")

    def tablet(folder):
        token = cloud.enroll("t", "r", replace=True)
        return rig.tablet_on(folder, node.url, token, ["--manual-sync"])

    first = tablet("first")
    first.sync()
    first.add(points[:1], key="pole-17", payload={"is_fault": True})
    if os.environ.get("CONTROL"):
        first.sync()
    first.kill()
    time.sleep(3)

    replacement = tablet("replacement")
    replacement.sync()
    replacement.add(points[1:], key="pole-17", payload={"is_fault": False})
    replacement.sync()
    replacement.kill()
    cursor = job(cloud, None)

    tablet("first").sync()
    job(cloud, cursor)
    assert len(node.feed("r")) == 2
    other = rig.tablet("other", node.url)
    other.sync()
    shared = [hit["payload"] for hit in other.search(points[1])["hits"]]
    print(f"another tablet finds {shared}")
    return {"is_fault": False} in shared


staged(main)
