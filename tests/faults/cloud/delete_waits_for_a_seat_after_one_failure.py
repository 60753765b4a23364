"""A tablet has no seat, and an appointment in 60 s. One of its deletes meets a single 502.

That delete once waited out the appointment, though deletes need no seat. A gate before a real node
plays the refusals. CASE=503 adds Retry-After. With OPENS=200 the tablet can't announce all its
streams at once.

Right: each delete is logged within seconds.
"""

import http.client
import json
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from bucket import staged, vectors

CASE = os.environ.get("CASE", "502")
LIMIT_S, MARK = 15, "needs-a-seat"


class Gate(BaseHTTPRequestHandler):
    """Stands for a node with no free seat. It knows captures by their payload."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def refuse(self, status, code, wait_s):
        body = json.dumps({"error": {"code": code, "message": code}}).encode()
        self.reply(status, [("Content-Type", "application/json"), ("Retry-After", wait_s)], body)

    def reply(self, status, headers, body):
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding") and "-to" not in name:
                self.send_header(name, value)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def answer(self):
        gate, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.endswith("/upload"):
            if gate.is_full and (MARK.encode() in body or not body):
                self.close_connection = not body  # a stream
                gate.refused.set()
                self.refuse(429, "overloaded", 60)
                return
            if gate.fails_once_on and gate.fails_once_on in body:
                gate.fails_once_on = None
                if CASE == "502":
                    self.reply(502, [], b"Bad Gateway")
                else:
                    self.refuse(503, "unavailable", 1)
                return
        node = http.client.HTTPConnection("127.0.0.1", gate.node.port)
        node.request(self.command, self.path, body, dict(self.headers))
        reply = node.getresponse()
        self.reply(reply.status, reply.getheaders(), reply.read())

    do_GET = do_POST = answer


def main(rig, _):
    node, gate = rig.node(), ThreadingHTTPServer(("127.0.0.1", 0), Gate)
    gate.node, gate.is_full, gate.fails_once_on, gate.refused = node, False, None, threading.Event()
    gate.handle_error = lambda *_: None
    threading.Thread(target=gate.serve_forever, daemon=True).start()
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", f"http://127.0.0.1:{gate.server_port}", flags=())
    keys = [f"photo-number-{n}" for n in range(4)]
    tablet.call("POST", "/v1/add", {"records": [{"key": k, "vector": vectors(1)[0]} for k in keys]})
    tablet.sync(30)
    gate.is_full = True
    tablet.add(vectors(1), payload=MARK)
    for _ in range(int(os.environ.get("OPENS", 0))):
        tablet.restart(), tablet.add(vectors(1), payload=MARK)
    gate.refused.clear()
    assert gate.refused.wait(30)

    def seconds_to_delete(key):
        began, ids = time.monotonic(), {"ids": [f"t/{key}"]}
        tablet.call("POST", "/v1/delete", ids)
        state = lambda: node.call("POST", "/v1/regions/r/captures/lookup", ids)["ids"][0]["state"]  # noqa: E731
        while state() != "deleted" and time.monotonic() < began + 200:
            time.sleep(0.2)
        return round(time.monotonic() - began, 1)

    sound = [seconds_to_delete(key) for key in keys[:3]]
    gate.fails_once_on = keys[3].encode()
    failed = seconds_to_delete(keys[3])
    assert gate.fails_once_on is None, "the delete met no failure"
    print(f"with no seat, deletes took {sound} s, and one that failed once took {failed} s")
    return max(*sound, failed) > LIMIT_S


staged(main)
