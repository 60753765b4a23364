"""An import whose retries get 429 forgets that it may have taken effect, so its rerun gets 409.

A gateway loses the answer to the commit, and then limits the rate. The command fails with HTTP 429,
though its records are in. Run again, it is refused for overwriting them, and advises other ids.

Right: the second run reports the import as done. With CONTROL=1 the retries get 503.
"""

import http.client
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
from bucket import attempt, staged, vectors


class Gateway(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def answer(self):
        body, gateway = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.server
        is_hit = gateway.is_faulty and self.path.endswith("/import")
        status, data = 503 if os.environ.get("CONTROL") else 429, b""
        if not (is_hit and gateway.has_committed):
            node = http.client.HTTPConnection("127.0.0.1", gateway.node_port)
            node.request(self.command, self.path, body, dict(self.headers))
            reply = node.getresponse()
            status, data = reply.status, reply.read()
            if is_hit and status == 200:
                gateway.has_committed, status, data = True, 504, b""
        self.send_response(status)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_POST = answer


def main(rig, _):
    node, gateway = rig.node(), ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    gateway.node_port, gateway.is_faulty, gateway.has_committed = node.port, True, False
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    np.save(rig.dir / "poles.npy", vectors(100))
    env = {"CELLSYNC_URL": f"http://127.0.0.1:{gateway.server_port}", "TMPDIR": str(rig.dir)}
    first = attempt(rig, "import", "--region", "r", "poles.npy", **env)
    assert first[0] == 1
    assert node.call("GET", "/v1/regions/r")["count"] == 100
    gateway.is_faulty = False
    second = attempt(rig, "import", "--region", "r", "poles.npy", **env)
    print(first[1], second[1], sep="\n")
    return second[0] != 0


staged(main)
