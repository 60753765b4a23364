"""A review job promotes and acknowledges a held capture that is 28 days old. Three days later the
office rolls the region back, to undo a mistaken upsert from just before that promotion.

The capture's slot has expired meanwhile, so its record was the cloud's only copy. The rollback
removes that record, exits with 0 and warns of nothing. The capture is not held again, as the manual
says it is: the feed lacks it, a lookup says `unknown`, and `promote` skips it. Needs faketime.

Right: afterwards the cloud has the capture, as a record or as one that can be promoted, or else the
rollback is refused. With CONTROL=1 the capture is two days old at its promotion.
"""

import json
import os
import time

from boots import faketime_library
from bucket import attempt, node_on, staged, vectors
from rig import status_of

DAY = 86400


def main(rig, _):
    clock, now = rig.dir / "clock", [0]

    def pass_days(days):
        now[0] += days
        (rig.dir / "next").write_text(f"+{int(now[0] * DAY)}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(1.5)
        status_of(lambda: node.call("GET", "/healthz", timeout=5))

    clock.write_text("+0\n")
    rig.env |= {"LD_PRELOAD": faketime_library(), "FAKETIME_TIMESTAMP_FILE": str(clock)}
    rig.env |= {"FAKETIME_NO_CACHE": "1", "FAKETIME_DISABLE_SHM": "1"}
    node = node_on(rig, rig.dir / "store")
    node.call("PUT", "/v1/collection", {"dim": 32})
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    [id_] = tablet.add(vectors(1), payload="a cracked insulator")
    tablet.sync(60), tablet.kill()
    for days in [2] if os.environ.get("CONTROL") else [7, 7, 7, 7]:
        pass_days(days)

    good = node.change("r", upsert=[{"id": "manual", "vector": vectors(1)[0]}])
    node.upsert("r", ["mistake"], vectors(1))
    cursor = node.call("GET", "/v1/regions/r/captures")["next"]
    assert json.loads(rig.cli("promote", "--region", "r", id_))["promoted"] == [id_]
    rig.cli("ack", "--region", "r", cursor)
    for days in (1, 1.5, 0.5, 0.5):
        pass_days(days)

    def state():
        return json.loads(rig.cli("lookup", "--region", "r", id_))["state"]

    assert state() == "record"
    print("rollback:", attempt(rig, "rollback", "--region", "r", good))
    print(f"the capture is {state()}, and the feed has {len(node.feed('r'))} captures")
    rig.cli("promote", "--region", "r", id_)
    print(f"after another promotion it is {state()}")
    return state() != "record"


staged(main)
