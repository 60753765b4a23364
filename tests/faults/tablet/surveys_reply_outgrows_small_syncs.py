"""A tablet has been reassigned to 130 regions in turn, and now has one. Its app syncs with
`max_bytes` of 10 KB, which the app guide says is enough.

The reply to a survey has a name and a witness for every region that was ever the tablet's first. It
no longer fits, and nothing is sent or installed before it. Each sync spends its bytes and ends with
a plain `stopped`, and `last_error` stays empty.

Right: a few such syncs upload a capture and bring a delete, or say how many bytes to allow.
"""

import os

from bucket import staged, vectors
from rig import status_of

MOVES = 10 if os.environ.get("CONTROL") else 130


def main(rig, _):
    node, records = rig.node(), vectors(2)
    node.upsert("r", ["kept", "deleted"], records)
    tablet = rig.tablet("t", node.url)
    for region in [f"district-{at:03}" for at in range(MOVES)] + ["r"]:
        node.call("PUT", f"/v1/regions/{region}", {"captures": "hold"})
        node.call("PUT", "/v1/devices/t", {"regions": [region]})
    tablet.sync()
    tablet.restart()

    tablet.add(vectors(1, seed=1))
    node.delete("r", ["deleted"])
    body = {"max_bytes": 10_240, "timeout_s": 30}
    answers = [status_of(lambda: tablet.call("POST", "/v1/sync", body)) for _ in range(30)]
    status, is_found = tablet.status(), "deleted" in tablet.ids(records[1])
    print(
        f"30 syncs answer {set(answers)} and receive {status['received_bytes']} bytes; pending: "
        f"{status['pending']}; the deleted record is found: {is_found}; last_error: "
        f"{status['last_error']}"
    )
    return answers[-1] != 400 and bool(status["pending"] or is_found)


staged(main)
