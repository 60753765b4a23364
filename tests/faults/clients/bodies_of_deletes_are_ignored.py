"""The admin API ignores the body of a DELETE or a retrain, so a call does more or less than it
says, with 200.

`DELETE /v1/regions/r` with `{"ids": ["3"]}` deletes the whole region, which no rollback undoes.
`DELETE /v1/devices/t` with `{"wipe": true}` revokes and orders no wipe. `{"dry_run": true}` doesn't
stop a retrain.

Right: unknown fields get 400, and nothing changes. With CONTROL=1 unknown fields are sent in the
query instead.
"""

import os

from bucket import staged, vectors
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    node = rig.node()
    rig.load("r", vectors(50))
    rig.load("s", vectors(50))
    rig.cli("enroll", "t", "--region", "s")

    def send(method, path, name, value):
        if CONTROL:
            return status_of(lambda: node.call(method, f"{path}?unknown_{name}=1"))
        return status_of(lambda: node.call(method, path, {name: value}))

    answers = [
        send("DELETE", "/v1/regions/r", "ids", ["3"]),
        send("DELETE", "/v1/devices/t", "wipe", True),
        send("POST", "/v1/retrain", "dry_run", True),
    ]
    other = status_of(lambda: node.call("GET", "/v1/regions/r/records/4"))
    print(f"the calls got {answers}, and a record that none of them named gets {other}")
    return answers != [400] * 3 or other != 200


staged(main)
