"""`verify` waits for many minutes on a gateway whose store is down, unless its 503 is a page of
HTML.

Only `text/html` tells a gateway's 503 from S3's SlowDown. Envoy, and so Istio, says "no healthy
upstream" as `text/plain`.

Right: it fails within a minute, as it does with CONTROL=1, where the same answer is HTML.
"""

import os

from bucket import attempt, staged

KIND = "text/html" if os.environ.get("CONTROL") == "1" else "text/plain"


def main(rig, bucket):
    bucket.hook = lambda _: (503, b"no healthy upstream", {"Content-Type": KIND})
    status, _ = attempt(rig, "verify", "--store", "s3://b/live", limit_s=60)
    print("verify still waits after a minute" if status is None else f"verify ends with {status}")
    return status is None


staged(main)
