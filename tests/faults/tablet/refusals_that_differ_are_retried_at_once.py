"""A tablet never backs off from a gateway whose refusals are not all alike.

In the first case each 403 of the gateway has its request's id in the message. In the second the
tablet has two URLs, whose gateways answer 401 and 403. After two failures the tablet begins a new
backoff whenever a refusal differs from the last, so it tries about 20 times a second, for good.

Right: while a gateway refuses, the pauses grow with the time that the failure has lasted
(docs/links.md), and a day costs under 4 MB. With CONTROL=1 all refusals are the same.
"""

import json
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from bucket import staged, vectors


class Refusal(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_POST(self):
        gateway = self.server
        sent = self.rfile.read(int(self.headers["Content-Length"]))
        message = "not allowed" + f" (request {len(gateway.tries)})" * gateway.has_ids
        body = json.dumps({"error": {"code": "denied", "message": message}}).encode()
        gateway.tries.append((time.monotonic(), len(sent) + len(str(self.headers)) + len(body)))
        self.send_response(gateway.status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def gateway(tries, status, has_ids):
    server = ThreadingHTTPServer(("127.0.0.1", 0), Refusal)
    server.tries, server.status, server.has_ids = tries, status, has_ids
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def main(rig, _):
    differ = not os.environ.get("CONTROL")
    rig.node()
    rig.load("r", vectors(10))
    ids, two = [], []
    rig.tablet("t", gateway(ids, 403, differ), flags=[])
    urls = [gateway(two, status, False) for status in (403, 401 if differ else 403)]
    rig.tablet("u", ",".join(urls), flags=[])
    time.sleep(10)
    since = time.monotonic()
    time.sleep(15)
    most = 0
    for case, tries in {"an id in each message": ids, "two URLs": two}.items():
        assert tries, "the tablet never tried"
        late = [size for at, size in tries if at > since]
        print(f"{case}: {len(late)} tries in 15 s, or {sum(late) * 5760 / 1e6:.0f} MB a day")
        most = max(most, len(late))
    return most > 15


staged(main)
