"""An app has opened its device 260 times in a week, and added a capture each time. All are
confirmed. With one more capture to send, it syncs with `max_bytes` of 10 KB, which the app guide
says is enough. The survey asks about 256 opens in one request, which doesn't fit, and nothing may
be sent or installed before it. So no such sync ever sends the capture or takes the cloud's delete,
and `last_error` stays empty.

Right: each such sync makes progress, so a few of them send the capture and bring the delete.
"""

import os
import zlib

import numpy as np
from bucket import staged
from rig import status_of, unit

CONTROL = bool(os.environ.get("CONTROL"))


def vec(tag):
    return unit(np.random.default_rng(zlib.crc32(str(tag).encode())).normal(size=8))


def cloud(rig, **modes):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    for region, mode in modes.items():
        node.call("PUT", f"/v1/regions/{region}", {"captures": mode})
        node.change(region, upsert=[{"id": f"{region}{i}", "vector": vec(i)} for i in range(20)])
    return node


def add(tablet, key, tag):
    """Gives the HTTP status."""
    record = {"key": key, "vector": vec(tag), "payload": {"v": tag}}
    return status_of(lambda: tablet.call("POST", "/v1/add", {"records": [record]}))


def close(server):
    server.process.terminate()
    server.process.wait()


def open_many_times(tablet):
    """As an app does that is started for each photo. All of it is confirmed, but for one last
    capture.
    """
    tablet.sync()
    for photo in range(260):
        assert add(tablet, f"photo-{photo}", photo) == 200
        if not CONTROL:
            close(tablet)
            tablet.start()
    assert tablet.sync()["pending"] == 0
    assert add(tablet, "last", "last") == 200
    close(tablet)
    tablet.start()


def main(rig, _):
    region = "north-coast-substations-07"
    node = cloud(rig, **{region: "hold"})
    tablet = rig.tablet("t", node.url, region)
    open_many_times(tablet)
    version = node.change(region, delete=[f"{region}0"])
    for syncs in range(1, 51):  # noqa: B007
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 10240, "timeout_s": 3}))
        status = tablet.status()
        is_stuck = status["pending"] > 0 or status["versions"][region] < version
        if not is_stuck:
            break
    print(
        f"after {syncs} syncs of 10 KB: pending {status['pending']}, version "
        f"{status['versions'][region]} of {version}, "
        f"last_error {status['last_error']}"
    )
    return is_stuck


staged(main)
