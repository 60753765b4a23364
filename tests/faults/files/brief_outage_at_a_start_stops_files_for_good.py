"""If the bucket of files fails for a second while a node starts, that node never serves a file.

The bucket of files is in another AWS region than `AWS_REGION` names. A node learns a bucket's
region from one request at its start, and starts whether or not that was answered. After a 500 it
therefore signs for the wrong region until it is restarted, though each refusal names the right one.
It is healthy meanwhile, and its tablets' photos stay pending.

Right: once the bucket answers again, the photo is confirmed within a minute.
With CONTROL=1 the outage comes just after the start.
"""

import time

from bucket import error, staged
from file_places import CONTROL, cloud, put, sync_files
from rig import status_of


def main(rig, bucket):
    outage = []

    def answer(call):
        if not call.name.startswith("photos"):
            return None
        if outage:
            return error(500, "InternalError")
        if "/eu-central-1/s3/" not in call.headers["Authorization"]:
            return error(301, "PermanentRedirect", **{"x-amz-bucket-region": "eu-central-1"})
        return None

    bucket.hook = answer
    rig.env["AWS_REGION"] = "eu-west-1"
    node = cloud(rig, "s3://photos/files", "s3://records/store")
    tablet = rig.tablet("t", node.url)
    put(tablet, b"the first photo")
    assert sync_files(tablet)["pending_files"] == 0

    outage += [] if CONTROL else ["on"]
    node.restart()
    outage.append("on")
    time.sleep(1)
    outage.clear()

    put(tablet, b"the second photo")
    status_of(lambda: sync_files(tablet, 60))
    status, health = tablet.status(), status_of(lambda: node.call("GET", "/healthz"))
    print(f"last_error: {status['last_error']}")
    print(
        f"{status['pending_files']} of 1 photos pending after the outage, and /healthz is {health}"
    )
    return status["pending_files"] != 0


staged(main)
