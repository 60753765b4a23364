"""A refused reassignment with `drop_first` or `first` takes effect when it is repeated with its
Idempotency-Key.

It gets 404, as the tablet isn't enrolled. The tablet is then enrolled in another region. A late
copy of the request gets 200 and moves it. Also, a repeated `replace` enrolment gets another token's
text after a reassignment.

Right: a repeat gets the first answer, a refusal too, and changes nothing. With CONTROL=1 the
reassignment has neither field, and the enrolment names its regions.
"""

import http.client
import json
import os

from bucket import staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def send(node, method, path, body):
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
    headers = {"Authorization": f"Bearer {node.key}", "Idempotency-Key": path}
    connection.request(method, path, json.dumps(body), headers)
    answer = connection.getresponse()
    return answer.status, answer.read()


def main(rig, _):
    node, wrong = rig.node(), 0
    rig.load("r", vectors(20))
    rig.load("s", vectors(20))
    for name, more in ("a", {"drop_first": True}), ("b", {"first": {"depot": 7}}):
        request = node, "PUT", f"/v1/devices/{name}", {"regions": ["s"]} | ({} if CONTROL else more)
        assert send(*request)[0] == 404
        rig.cli("enroll", name, "--region", "r")
        status, regions = send(*request)[0], node.call("GET", f"/v1/devices/{name}")["regions"]
        print(f"{request[3]}: 404, and then {status}; the tablet has {regions}")
        wrong += regions != ["r"]
    rig.cli("enroll", "c", "--region", "r")
    device = {"name": "c", "replace": True} | ({"regions": ["r"]} if CONTROL else {})
    first = send(node, "POST", "/v1/devices", {"devices": [device]})
    assert first[0] == 200
    rig.cli("reassign", "c", "--region", "s")
    again = send(node, "POST", "/v1/devices", {"devices": [device]})
    print(f"the repeated enrolment gets {again[0]}; the same answer: {again == first}")
    return wrong > 0 or (again != first and again[0] != 409)


staged(main)
