"""A node of the release before answers a repeated enrolment with a token that doesn't work.

In a rolling upgrade the old node is down for a moment. The new one enrols a tablet. Its reply is
lost, and the repeat, with the same Idempotency-Key, reaches the old node. If that derives secrets
in another way, it answers 200 with one that no node accepts.

Right: a repeat gets the same token, or is refused. With CONTROL=1 the old node stays up. It needs
CELLSYNC_0_4_0_BIN.
"""

import http.client
import json
import os
import time

import boots
from bucket import node_on, staged, vectors
from rig import status_of


def enrol(node):
    headers = {"Authorization": f"Bearer {node.key}", "Content-Type": "application/json"}
    headers["Idempotency-Key"] = "0f6c1d0e-6a53-4c5e-9a56-3d1b7c2e8f41"
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=120)
    body = {"devices": [{"name": "t", "regions": ["r"]}]}
    connection.request("POST", "/v1/devices", json.dumps(body), headers)
    reply = connection.getresponse()
    answer = json.loads(reply.read())
    return answer["tokens"][0] if reply.status == 200 else None


def main(rig, _):
    old = node_on(rig, rig.dir / "live")
    boots.close(old)
    old.args[0] = os.environ["CELLSYNC_0_4_0_BIN"]
    old.start()
    new = node_on(rig, rig.dir / "live")
    new.upsert("r", ["a"], vectors(1))
    if not os.environ.get("CONTROL"):
        boots.close(old)
    time.sleep(10)
    first = enrol(new)
    assert first
    if not os.environ.get("CONTROL"):
        old.start()
    second = enrol(old) or enrol(new)
    tablet = rig.tablet_on("t", new.url, second, ["--manual-sync"])
    status = status_of(lambda: tablet.sync(20))
    print(f"the tokens are the same: {first == second}; a sync with the second gets {status}")
    return status != 200


staged(main)
