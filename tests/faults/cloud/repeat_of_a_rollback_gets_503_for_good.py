"""The repeat of a rollback that took effect gets 503 for good, once its version has expired.

The store fails the write that would keep the rollback's answer, as a kill just then would. The
rollback is to a version of six days before, and is repeated four days later. The node's clocks are
stepped on by half a day at a time (libfaketime).

Right: within seven days, a repeat gets the first answer or a 409. CONTROL=1 fails no write.
"""

import http.client
import json
import os
import time

from boots import faketime_library
from bucket import error, node_on, staged, vectors


def roll_back(node, version):
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
    headers = {"Authorization": f"Bearer {node.key}", "Idempotency-Key": "once"}
    connection.request("POST", "/v1/regions/r/rollback", json.dumps({"version": version}), headers)
    reply = connection.getresponse()
    print(reply.status, reply.read().decode())
    return reply.status


def fail_kept_answers(call):
    if call.method == "PUT" and "/requests/" in call.name and "If-None-Match" not in call.headers:
        return error(500, "InternalError")
    return None


def main(rig, bucket):
    clock = rig.dir / "clock"
    clock.write_text("+0\n")
    rig.env |= {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }

    def pass_days(first, last):
        for step in range(2 * first + 1, 2 * last + 1):
            (rig.dir / "next").write_text(f"+{step * 43200}\n")
            (rig.dir / "next").replace(clock)
            time.sleep(1.2)

    node, versions = node_on(rig, "s3://bucket/cloud"), []
    for id_ in "ab":
        versions.append(node.change("r", upsert=[{"id": id_, "vector": vectors(1)[0]}]))
        node.call("GET", "/v1/regions/r")
    pass_days(0, 6)
    if not os.environ.get("CONTROL"):
        bucket.hook = fail_kept_answers
    assert roll_back(node, versions[0]) == 200
    bucket.hook = lambda call: None
    pass_days(6, 10)
    assert node.call("GET", "/v1/regions/r")["count"] == 1
    for _ in range(3):
        if roll_back(node, versions[0]) in (200, 409):
            return False
        time.sleep(1)
    return True


staged(main)
