"""Right: while a bucket refuses all writes, every node answers 200 at /healthz, a restarted node
serves reads, and tablets get the newest version that is published. Once the bucket takes writes
again that node does too, and a capture from meanwhile arrives once.

Release 0.4.0 answers 503 on every node, and a node that is restarted exits.
"""

import time

from bucket import error, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    first, second = (node_on(rig, "s3://bucket/live") for _ in range(2))
    base = vectors(1000)
    first.upsert("r", [f"x{at}" for at in range(len(base))], base)
    tablet, writing = rig.tablet("t", second.url), rig.tablet("writing", second.url)
    tablet.sync()
    writing.sync()
    version = first.change("r", delete=["x0"])
    assert first.call("GET", "/v1/regions/r")["count"] == len(base) - 1  # so it is published

    def refuse(part):
        return lambda call: (
            error(403, "AccessDenied")
            if call.method in ("PUT", "POST", "DELETE") and part in call.name
            else None
        )

    bucket.hook = refuse("/published/")
    first.change("r", delete=["x1"])
    bucket.hook = refuse("")
    writing.add(vectors(1, seed=1))
    writing.restart()
    status_of(lambda: first.change("r", delete=["x2"]))
    time.sleep(5)
    health = [status_of(lambda it=it: it.call("GET", "/healthz")) for it in (first, second)]
    print(f"/healthz answers {health}")
    if health != [200, 200]:
        return 1

    def has_reached_published_version(tablet):
        deadline = time.monotonic() + 30
        while tablet.status()["versions"] != {"r": version} and time.monotonic() < deadline:
            status_of(lambda: tablet.sync(2))
        return tablet.status()["versions"] == {"r": version} and "x0" not in tablet.ids(base[0])

    first.kill()
    try:
        second.restart()
    except RuntimeError as failure:
        print(f"the restarted node {failure}")
        return 1
    arrived = [has_reached_published_version(it) for it in (tablet, writing)]
    print(f"through the restarted node, tablets have the published delete: {arrived}")

    bucket.hook = lambda call: None
    writing.sync(60)
    tablet.sync(60)
    counts = [second.call("GET", "/v1/regions/r")["count"], tablet.status()["count"]]
    print(f"once the bucket takes writes, the cloud and a tablet count {counts}")
    return not all(arrived) or counts != [len(base) - 1] * 2 or "x1" in tablet.ids(base[1])


staged(main)
