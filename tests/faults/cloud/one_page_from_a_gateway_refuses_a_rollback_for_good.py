"""One page from a gateway, in answer to a read of the bucket, has a valid rollback refused with
410.

The node takes the page for a damaged object, and says that the version is gone. It keeps that
refusal, so the client's repeats get it too. The same rollback works under a new `Idempotency-Key`.

Right: the rollback takes effect, at once or when it is repeated after a 5xx. CONTROL=1 has the
gateway answer that read with 502.
"""

import http.client
import json
import os
import time

from bucket import node_on, staged, vectors

PAGE = b"<html><body>" + b"Down for maintenance. " * 2000 + b"</body></html>"


def page_for(call):
    """A static page, as nginx serves it."""
    headers = {"Content-Type": "text/html"}
    if os.environ.get("CONTROL"):
        return 502, PAGE, headers
    first, last = (int(end) for end in call.headers["Range"].removeprefix("bytes=").split("-"))
    body = PAGE[first : last + 1]
    whole = f"bytes {first}-{first + len(body) - 1}/{len(PAGE)}"
    return 206, body, headers | {"Content-Range": whole}


def roll_back(node, version, key):
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
    headers = {"Authorization": f"Bearer {node.key}", "Idempotency-Key": key}
    connection.request("POST", "/v1/regions/r/rollback", json.dumps({"version": version}), headers)
    reply = connection.getresponse()
    print(f"{key}: {reply.status} {reply.read().decode()}")
    return reply.status


def main(rig, bucket):
    node = node_on(rig, "s3://bucket/cloud")
    for seed in range(30):
        version = node.change("r", upsert=[{"id": "a", "vector": vectors(1, seed=seed)[0]}])
        node.call("GET", "/v1/regions/r")
    paged = []

    def gateway(call):
        if call.method == "GET" and call.name.endswith(f"/r/slots/{12:016}") and not paged:
            paged.append(call.name)
            return page_for(call)
        return None

    bucket.hook = gateway
    roll_back(node, version - 25, "first")
    assert paged
    time.sleep(1)
    status = roll_back(node, version - 25, "first")
    if status != 200:
        assert roll_back(node, version - 25, "second") == 200
    return status != 200


staged(main)
