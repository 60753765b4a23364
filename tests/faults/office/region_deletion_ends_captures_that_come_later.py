"""A tablet makes 2,000 captures offline, and deletes the last. A short sync sends the delete first,
and a few captures.

The operator moves the tablet, reviews and acknowledges the feed, and deletes the region. The tablet
then brings the rest, and the region exists again, as the manual says. But the deletion took the
time of the tablet's delete, so it beats every capture that the cloud had never seen. They are in
the feed, but `promote` skips them all, and no search finds them, on their tablet either.

Right: the deletion ends only what the region had. Later captures are live, just as if the tablet
had deleted nothing.
"""

import os

from bucket import staged, vectors
from rig import status_of


def main(rig, _):
    node, tablet = rig.pair(vectors(20))
    node.upsert("s", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    ids = tablet.add(vectors(2000, seed=1))
    blurred = ids.pop()
    if not os.environ.get("CONTROL"):
        tablet.call("POST", "/v1/delete", {"ids": [blurred]})
    status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 20_000}))
    later = sorted(set(ids) - {id_ for id_, _ in node.feed("r")})
    assert 1000 < len(later) < len(ids)

    rig.cli("reassign", "t", "--region", "s")
    rig.cli("ack", "--region", "r", node.call("GET", "/v1/regions/r/captures?skip=10000")["next"])
    node.call("DELETE", "/v1/regions/r")
    tablet.sync()
    assert set(later) <= {id_ for id_, _ in node.feed("r")}
    rig.cli("reassign", "t", "--region", "r")
    status = tablet.sync()
    promoted = len(node.call("POST", "/v1/regions/r/promote", {"ids": later})["promoted"])
    print(
        f"of {len(later)} captures that came after the deletion, promote takes {promoted}; their "
        f"tablet counts {status['count']}"
    )
    return promoted != len(later) or status["count"] < len(later)


staged(main)
