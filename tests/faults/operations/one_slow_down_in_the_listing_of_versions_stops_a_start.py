"""On a bucket with suspended versioning, one 503 SlowDown stops a node's start, and the message
asks for a permission that the node has.

The listing of versions goes round the client that repeats calls, and its failure is now fatal.

Right: the call is repeated, and the node starts. With CONTROL=1 no call is refused.
"""

import os

from bucket import error, node_on, staged

CONTROL = os.environ.get("CONTROL") == "1"
EMPTY = b"<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>"


def main(rig, bucket):
    listings = []

    def suspended(call):
        if "versions" in call.query:
            listings.append(call)
            is_refused = len(listings) == 3 and not CONTROL
            return error(503, "SlowDown") if is_refused else (200, EMPTY, {})
        with bucket.lock:
            status, body, headers = bucket.decide(call)
        return status, body, headers | {"x-amz-version-id": "null"}

    bucket.hook = suspended
    try:
        node_on(rig, "s3://b/live")
    except RuntimeError as refusal:
        assert len(listings) >= 3, refusal
        print(f"after {len(listings)} listings, the node {refusal}")
        return 1
    print(f"the node starts, after {len(listings)} listings")
    return None


staged(main)
