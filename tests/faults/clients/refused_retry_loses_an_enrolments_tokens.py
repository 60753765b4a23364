"""A bulk enrolment takes effect, its answer is lost, and the command's own retry gets 401. The
tokens are lost.

Two nodes share a store behind one balancer, and the second was started with another admin key. The
first enrols the tablets, but its answer is cut off. The retry goes to the second. The command takes
that 401 to mean that nothing was enrolled, and forgets the request's key.

Right: a repeat of the command, with the same admin key, saves every token. CONTROL=1 sends
the retry to the first node.
"""

import http.client
import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from bucket import staged
from rig import binary


def main(rig, _):
    first, key = rig.node(), rig.env["CELLSYNC_ADMIN_KEY"]
    first.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    first.change("r", upsert=[{"id": "a", "vector": [1] * 8}])
    rig.env["CELLSYNC_ADMIN_KEY"] = key[::-1]
    second = rig.node()
    rig.env["CELLSYNC_ADMIN_KEY"] = key
    statuses = []

    class Balancer(BaseHTTPRequestHandler):
        def forward(self):
            enrols = (self.command, self.path) == ("POST", "/v1/devices")
            node = (
                second if enrols and len(statuses) == 1 and not os.environ.get("CONTROL") else first
            )
            link = http.client.HTTPConnection("127.0.0.1", node.port)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            link.request(self.command, self.path, body, dict(self.headers))
            answer = link.getresponse()
            body = answer.read()
            if enrols:
                statuses.append(answer.status)
                if len(statuses) == 1:
                    return
            self.send_response(answer.status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = forward

        def log_message(self, *_):
            pass

    balancer = ThreadingHTTPServer(("127.0.0.1", 0), Balancer)
    threading.Thread(target=balancer.serve_forever, daemon=True).start()
    env = rig.env | {"CELLSYNC_URL": f"http://127.0.0.1:{balancer.server_port}"}
    roster, out = rig.dir / "roster.csv", rig.dir / "tokens.csv"
    roster.write_text("name,region\n" + "".join(f"tablet-{i},r\n" for i in range(20)))
    command = [binary(), "enroll", "--from", roster, "--out", out]
    runs = [
        subprocess.run(command, env=env, capture_output=True, text=True, timeout=50)
        for _ in range(2)
    ]
    assert statuses[:1] == [200], (statuses, runs[0].stderr)
    saved = out.read_text().count("tablet-") if out.exists() else 0
    print(
        f"the nodes answered {statuses}, and {saved} of 20 tokens are saved. "
        f"{runs[1].stderr.strip()}"
    )
    return saved != 20


staged(main)
