"""A node takes a gateway's page for the bucket's answer, and confirms a write that nobody stored.

One PUT gets 200 with a page of HTML and an ETag, as Express and other web frameworks send a page.
The upsert is confirmed with a version, no read finds it, and the next write closes the cloud.

Right: the network may answer with a login page, so a confirmed write is kept and the cloud stays
open. With CONTROL=1 the page has no ETag.
"""

import os

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node, points, pages = node_on(rig, "s3://bucket/live"), vectors(3), []
    node.upsert("r", ["first"], points[:1])
    headers = {"Content-Type": "text/html; charset=utf-8"}
    headers |= {} if os.environ.get("CONTROL") else {"ETag": 'W/"1a-Lve95gjOVATpfV8EL5X4nxwjKHE"'}

    def gateway(call):
        if call.method == "PUT" and "/regions/r/slots/" in call.name and not pages:
            pages.append(call.name)
            return 200, b"<html>Please log in</html>", headers
        return None

    bucket.hook = gateway
    written = status_of(lambda: node.upsert("r", ["second"], points[1:2]))
    assert pages
    read = status_of(lambda: node.call("GET", "/v1/regions/r/records/second"))
    later = status_of(lambda: node.upsert("r", ["third"], points[2:]))
    print(f"the write got {written}, a read of it {read}, and the next write {later}")
    return (written == 200 and read != 200) or later != 200


staged(main)
