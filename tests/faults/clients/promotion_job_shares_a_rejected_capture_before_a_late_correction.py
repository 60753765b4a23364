"""The manual's promotion job shares a capture that it has rejected, if a late one was corrected.

A tablet captures the key `pole-17` offline, corrects it, and is mislaid. Its replacement captures
the key again, and the job rejects that capture. The first tablet turns up and uploads both of its
own. Python's page ends between them, and the job promotes the first with that page's cursor. Every
tablet then gets the rejected one.

Right: an id means its last capture before the cursor, so the job shares no capture that it has
rejected. With CONTROL=1 the first tablet makes no correction.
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
    return cursor


def main(rig, _):
    node, points = rig.node(), vectors(3)
    cloud = Cloud(node.url, node.key)
    cloud.set_collection(32)
    cloud.set_region("r", "hold")

    def tablet(folder):
        token = cloud.enroll("t", "r", replace=True)
        return rig.tablet_on(folder, node.url, token, ["--manual-sync"])

    first = tablet("first")
    first.sync()
    ids = first.add(points[:1], key="pole-17", payload={"is_fault": True})
    if not os.environ.get("CONTROL"):
        first.call("POST", "/v1/delete", {"ids": ids})
        first.add(points[1:2], key="pole-17", payload={"is_fault": True})
    first.kill()
    time.sleep(3)

    replacement = tablet("replacement")
    replacement.sync()
    replacement.add(points[2:], key="pole-17", payload={"is_fault": False})
    replacement.sync()
    replacement.kill()
    cursor = job(cloud, None)

    tablet("first").sync()
    job(cloud, cursor)
    other = rig.tablet("other", node.url)
    other.sync()
    shared = [hit["payload"] for hit in other.search(points[2])["hits"]]
    print(f"another tablet finds {shared}")
    return {"is_fault": False} in shared


staged(main)
