"""A tablet with automatic sync makes its first download at 200 kbps. The link is down for two
seconds. The download then runs at the link's full rate and its polls are answered, but `last_error`
goes on saying that the cloud can't be reached, until the download ends. The cloud lists it as
failing.

Right: `last_error` is what is going wrong now, and clears itself once the cloud answers again.
"""

import os
import time

import numpy as np
from bucket import staged
from link import Link
from rig import unit


def main(rig, _bucket):
    node = rig.node()
    rig.load("r", unit(np.random.default_rng(1).normal(size=(30_000, 384))))
    link = Link(node.port)
    link.bytes_per_s = 25_000
    tablet = rig.tablet("t", link.url, flags=())
    time.sleep(10)
    link.online = bool(os.environ.get("CONTROL"))
    time.sleep(2)
    link.online = True
    before = tablet.status()["received_bytes"]
    time.sleep(70)
    status = tablet.status()
    received = status["received_bytes"] - before
    assert received > 1_000_000, status
    assert not status["complete"], status
    print("the cloud's status has", node.call("GET", "/v1/status")["devices"])
    print(
        f"70 s and {received} bytes after the link came back, last_error is "
        f"{status['last_error']!r}"
    )
    return status["last_error"] is not None


staged(main)
