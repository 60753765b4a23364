"""During an upgrade one node is new, and one is of 0.5.0. `cellsync delete --filter` reaches the
new one, which deletes the record, but a gateway turns its answer into a 504. The retry goes to the
older node, which doesn't know `unless_written_since`, and answers 400. The command takes a 400 to
hold for every copy of a request, and says "stopped after 0 of 1". The older node joins only after
the first try, so that it is never the region's writer for that one.

Right: the command succeeds, or says that an earlier try may have taken effect. CONTROL=1 upgrades
both nodes. It needs release 0.5.0 in CELLSYNC_0_5_0_BIN.
"""

import http.client
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from boots import close
from bucket import attempt, last_line, staged, vectors


def gateway_to(port, meanwhile):
    class Handler(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def answer(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            node = http.client.HTTPConnection("127.0.0.1", port)
            node.request(self.command, self.path, body or None, dict(self.headers))
            reply = node.getresponse()
            status, data = reply.status, reply.read()
            if self.path.endswith("/changes"):
                meanwhile()
                status, data = 504, b"<h1>Gateway timeout</h1>"
            self.send_response(status)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_POST = answer

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def main(rig, _):
    new, older = rig.node(), rig.node()
    close(older)
    if not os.environ.get("CONTROL"):
        older.args[0] = os.environ["CELLSYNC_0_5_0_BIN"]
    gateway = gateway_to(new.port, lambda: older.process.poll() is None or older.start())
    new.change("r", upsert=[{"id": "a", "vector": vectors(1)[0], "payload": {"state": "draft"}}])
    drafts = ["--filter", '{"state": "draft"}', "--yes", "--url", f"{gateway},{older.url}"]
    code, said = attempt(rig, "delete", "--region", "r", *drafts)
    assert older.process.poll() is None, said
    left = new.call("POST", "/v1/regions/r/count", {})["count"]
    print(f"{left} records are left, and the command says: {last_line(said)}")
    return bool(code) and not left and "may have" not in said


staged(main)
