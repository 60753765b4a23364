"""A maintenance page that is itself hosted on S3 has `x-amz-request-id`, and passes for an object.

The page answers one read of a region's log, which the node then reports as damaged. The tablet,
with automatic sync, sets the delete aside until its next survey, and says that the cloud has lost
history and that an operator must run `cellsync restore`. The office goes on finding the deleted
capture.

Right: the delete arrives within 30 s. CONTROL=1 has the gateway answer that read with 502.
"""

import os
import time

from bucket import node_on, staged, vectors
from rig import status_of

PAGE = b"<html><body>" + b"Down for maintenance. " * 50 + b"</body></html>"


def page_for(call):
    """A static page, as a gateway fetches it from another bucket."""
    headers = {"Content-Type": "text/html", "x-amz-request-id": "1"}
    if os.environ.get("CONTROL"):
        return 502, PAGE, headers
    first, last = (int(end) for end in call.headers["Range"].removeprefix("bytes=").split("-"))
    body = PAGE[first : last + 1]
    whole = f"bytes {first}-{first + len(body) - 1}/{len(PAGE)}"
    return 206, body, headers | {"Content-Range": whole}


def main(rig, bucket):
    node = node_on(rig, "s3://bucket/cloud")
    node.upsert("old", ["a"], vectors(1))
    node.upsert("new", ["a"], vectors(1))
    # In a region that it has left, no poll of the tablet's can be the one that gets the page.
    tablet = rig.tablet("t", node.url, "old", flags=())
    ids = tablet.add(vectors(1), key="k")
    tablet.sync()
    rig.cli("reassign", "t", "--region", "new")
    tablet.sync()
    time.sleep(3)
    paged = []

    def gateway(call):
        if call.method == "GET" and "/regions/old/slots/" in call.name and not paged:
            paged.append(call.name)
            return page_for(call)
        return None

    bucket.hook = gateway
    tablet.call("POST", "/v1/delete", {"ids": ids})
    deadline = time.monotonic() + 30
    while (status := tablet.status())["pending"] and time.monotonic() < deadline:
        time.sleep(0.2)
    assert paged
    found = status_of(lambda: node.call("GET", "/v1/regions/old/records/t/k"))
    print(f"pending: {status['pending']}, the record gets {found}, error: {status['last_error']}")
    return status["pending"] or found != 404


staged(main)
