"""The bucket is behind a proxy that replaces the bodies of errors. For a moment, one read of the
control log gets its 404.

A node takes that for the log's end. So it lets in an admin key whose revocation another node has
confirmed, and logs its delete.

Right: a revoked key is refused on every node. A node may refuse a store whose 404s lack S3's code;
no document asks for that code.
"""

import os

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    blips = set()

    def proxy(call):
        if (
            call.method == "GET"
            and not call.query
            and (call.name not in bucket.objects or call.name in blips)
        ):
            blips.discard(call.name)
            return 404, b"<html>404 Not Found</html>", {}
        return None

    bucket.hook = proxy
    try:
        other, node = node_on(rig, "s3://b/p"), node_on(rig, "s3://b/p")
    except RuntimeError as refusal:
        return print(f"a node refuses the store: {refusal}")
    statuses = []
    for name in "abcdefghijkl":  # so that the other node writes some of these regions
        node.upsert(name, ["a"], vectors(1))
        key = node.call("POST", "/v1/keys", {"name": name, "role": "admin"})["key"]
        other.call("GET", f"/v1/regions/{name}", key=key)
        rig.cli("keys", "revoke", name)
        if not os.environ.get("CONTROL"):
            blips.add(bucket.names("b/p/control/slots/")[-1])
        statuses.append(
            status_of(
                lambda: other.call(
                    "POST", f"/v1/regions/{name}/changes", {"delete": ["a"]}, key=key
                )
            )
        )
        blips.clear()
    print(f"deletes with twelve revoked keys answer {statuses}")
    return 200 in statuses


staged(main)
