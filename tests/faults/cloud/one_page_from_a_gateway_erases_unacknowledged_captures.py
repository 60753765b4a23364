"""One page from a gateway has the cloud erase held captures that nobody has acknowledged.

Before an object of uploads expires, a node copies out the captures that a log still needs. It first
reads one byte of that copy, to see whether it is there already. A gateway's static page answers
that read, so the node makes no copy, and deletes the object. The node's clocks are stepped on by
half a day at a time (libfaketime).

Right: the feed has every capture, as none was acknowledged. CONTROL=1 has the gateway answer that
read with 502.
"""

import os
import time

from boots import faketime_library
from bucket import node_on, staged, vectors
from rig import Refused

PAGE = b"<html><body>Down for maintenance.</body></html>"
COUNT = 300


def page_for(call):
    """A static page, as nginx serves it."""
    headers = {"Content-Type": "text/html"}
    if os.environ.get("CONTROL"):
        return 502, PAGE, headers
    first, last = (int(end) for end in call.headers["Range"].removeprefix("bytes=").split("-"))
    body = PAGE[first : last + 1]
    whole = f"bytes {first}-{first + len(body) - 1}/{len(PAGE)}"
    return 206, body, headers | {"Content-Range": whole}


def main(rig, bucket):
    clock, plain = rig.dir / "clock", rig.env
    clock.write_text("+0\n")
    rig.env = plain | {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = node_on(rig, "s3://bucket/cloud", "--retention-days", "1")
    rig.env = plain | {"CELLSYNC_URL": node.url}
    node.upsert("r", ["a"], vectors(1))
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    tablet = rig.tablet("t", node.url)
    tablet.add(vectors(COUNT))
    assert tablet.sync()["pending"] == 0
    assert len(node.feed("r")) == COUNT
    assert bucket.names("bucket/cloud/uploads/")
    paged = []

    def gateway(call):
        if call.method == "GET" and call.name.endswith("-attachment") and not paged:
            paged.append(call.name)
            return page_for(call)
        return None

    bucket.hook = gateway
    for step in range(1, 30):
        (rig.dir / "next").write_text(f"+{step * 43200}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(2)
        if not bucket.names("bucket/cloud/uploads/"):
            break
    assert paged
    assert not bucket.names("bucket/cloud/uploads/")
    node.restart()
    print("pending on the tablet:", tablet.sync()["pending"])
    try:
        fed = len(node.feed("r"))
    except Refused as refusal:
        print("the feed gets", refusal)
        fed = 0
    print(f"{fed} of {COUNT} captures are in the feed;", node.call("GET", "/v1/verify"))
    return fed != COUNT


staged(main)
