"""A cloud runs with `--retention-days 1`. The answer to an enrolment is lost, and three days later
the same request is repeated, with the same admin key and Idempotency-Key, as `enroll --from` and
`enroll_many` do. A node has restarted, and another tablet has been enrolled meanwhile.

The repeat gets 409, so the tokens are lost, though the manual promises them for seven days and the
control state still shows that this request issued them. Needs faketime.

Right: the repeat gives the first tokens. CONTROL=1 keeps the default retention.
"""

import http.client
import json
import os
import time

from boots import faketime_library
from bucket import node_on, staged
from rig import status_of


def main(rig, _):
    clock = rig.dir / "clock"
    clock.write_text("+0\n")
    rig.env |= {"LD_PRELOAD": faketime_library(), "FAKETIME_TIMESTAMP_FILE": str(clock)}
    rig.env |= {"FAKETIME_NO_CACHE": "1", "FAKETIME_DISABLE_SHM": "1"}
    flags = [] if os.environ.get("CONTROL") else ["--retention-days", "1"]
    node = node_on(rig, rig.dir / "store", *flags)
    node.call("PUT", "/v1/collection", {"dim": 32})

    def enrol():
        connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
        headers = {"Authorization": f"Bearer {node.key}", "Idempotency-Key": "spring rollout"}
        body = json.dumps({"devices": [{"name": "t", "regions": ["r"]}]})
        connection.request("POST", "/v1/devices", body, headers)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()

    first = enrol()
    assert first[0] == 200, first
    rig.cli("enroll", "other", "--region", "r")
    for hours in range(12, 73, 12):
        (rig.dir / "next").write_text(f"+{hours * 3600}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(1.2)
        status_of(lambda: node.call("GET", "/healthz", timeout=5))
    node.restart()
    second = enrol()
    print("the repeat gives the same tokens" if second == first else f"the repeat gets {second}")
    return second != first


staged(main)
