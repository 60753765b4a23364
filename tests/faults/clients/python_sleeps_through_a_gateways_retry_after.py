"""Python's `Cloud` sleeps for as long as one gateway asks, past `timeout_s` and beside a live node.

The first of two URLs shows a page of maintenance: 503 with `Retry-After: 3600`. The second is a
healthy node. A call with `timeout_s=2` sleeps for that hour before it tries the second URL. With
one URL it would sleep seven times. The commands go on to the next URL at once, and a tablet within
4 s.

Right: the call gets the second URL's answer within seconds. With CONTROL=1 the page has no
`Retry-After`.
"""

import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from bucket import staged, vectors

from cellsync.cloud import Cloud

WAIT_S = 20


class Maintenance(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(503)
        if not os.environ.get("CONTROL"):
            self.send_header("Retry-After", "3600")
        self.send_header("Content-Length", "9")
        self.end_headers()
        self.wfile.write(b"back soon")

    def log_message(self, *_):
        pass


def main(rig, _):
    node = rig.node()
    rig.load("r", vectors(10))
    gateway = ThreadingHTTPServer(("127.0.0.1", 0), Maintenance)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    urls = f"http://127.0.0.1:{gateway.server_port},{node.url}"
    rig.cli("region", "r", "--url", urls)
    cloud, answers = Cloud(urls, node.key, timeout_s=2), []
    call = threading.Thread(target=lambda: answers.append(cloud.region("r")), daemon=True)
    call.start()
    call.join(WAIT_S)
    print(f"the command has succeeded, and Python has {answers or 'no answer'} within {WAIT_S} s")
    return not answers


staged(main)
