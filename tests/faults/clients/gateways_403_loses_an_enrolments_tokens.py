"""`enroll --from` loses its tokens if a gateway answers a retry with 403.

The cloud enrols the tablets, and the connection drops before the answer, as when a VPN does. The
retry meets a gateway's page with 403. The command says that what answered is not a node, and yet
takes the status for the cloud's refusal and removes its note of the request. The repeat that it
advises is then refused, as the names are taken, and nobody has their tokens.

Right: the repeat saves both tokens. With CONTROL=1 the gateway answers 401.
"""

import http.client
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from bucket import attempt, staged, vectors


def main(rig, _):
    node, has_dropped = rig.node(), threading.Event()
    rig.load("north", vectors(10))

    class Gateway(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, text = 401 if os.environ.get("CONTROL") else 403, b"<h1>Use the VPN</h1>"
            if not has_dropped.is_set():
                onward = http.client.HTTPConnection("127.0.0.1", node.port)
                onward.request(self.command, self.path, body, dict(self.headers))
                reply = onward.getresponse()
                status, text = reply.status, reply.read()
                if self.path == "/v1/devices" and status == 200:
                    has_dropped.set()
                    return
            self.send_response(status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_POST

        def log_message(self, *_):
            pass

    gateway = ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    (rig.dir / "fleet.csv").write_text("name,region\nt1,north\nt2,north\n")
    args = ["enroll", "--from", "fleet.csv", "--out", "tokens.csv"]
    code, said = attempt(rig, *args, "--url", f"http://127.0.0.1:{gateway.server_port}")
    print(said)
    assert has_dropped.is_set(), "the first run was not cut"
    code, said = attempt(rig, *args)
    print(said)
    return code != 0 or len((rig.dir / "tokens.csv").read_text().splitlines()) != 3


staged(main)
