"""Two nodes serve an idle tablet that syncs by itself. The region's writer holds the tablet's poll,
and loses its bucket. It answers 503 at /healthz and its region moves to the other node, but it goes
on holding the poll. A delete that the other node confirms doesn't reach the tablet, which is online
and shows no error.

Right: the tablet leaves the broken node, and has the delete within seconds.
"""

import os
import time

from bucket import error, node_on, staged, vectors
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))
PATIENCE_S = float(os.environ.get("PATIENCE_S", 20))
REGIONS = [f"r{at}" for at in range(12)]  # so that each node writes some


def main(rig, bucket):
    nodes = []
    for key in ("sound", "broken"):
        rig.env["AWS_ACCESS_KEY_ID"] = key
        nodes.append(node_on(rig, "s3://b/p"))
    sound, broken = nodes
    base, tablets = vectors(3), {}
    for region in REGIONS:
        sound.upsert(region, ["early", "late", "kept"], base)
        tablets[region] = rig.tablet(f"t-{region}", f"{sound.url},{broken.url}", region, flags=())

    def delete_everywhere(id_):
        """Gives the regions whose tablets still find the record after PATIENCE_S."""
        for region in REGIONS:
            while status_of(lambda: sound.change(region, delete=[id_])) != 200:
                time.sleep(0.2)
        began, waiting = time.monotonic(), REGIONS
        while waiting and time.monotonic() < began + PATIENCE_S:
            time.sleep(0.1)
            waiting = [region for region in waiting if id_ in tablets[region].ids(base[0])]
        print(
            f"{time.monotonic() - began:.1f} s after the delete of {id_!r}, {len(waiting)} tablets "
            f"still find it"
        )
        return waiting

    assert not delete_everywhere("early")
    time.sleep(6)
    if not CONTROL:
        failure = error(500, "InternalError")
        bucket.hook = lambda call: (
            failure if "Credential=broken/" in call.headers["Authorization"] else None
        )
        deadline = time.monotonic() + 30
        while status_of(lambda: broken.call("GET", "/healthz")) != 503:
            assert time.monotonic() < deadline
            time.sleep(0.2)
    waiting = delete_everywhere("late")
    print("their errors:", [tablets[region].status()["last_error"] for region in waiting])
    return bool(waiting)


staged(main)
