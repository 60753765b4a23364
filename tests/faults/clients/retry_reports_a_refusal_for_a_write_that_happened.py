"""Python's `Cloud` and the commands report a 4xx for a write that has taken effect.

A write's answer is lost, and its key is rotated before the client's own retry. The retry gets 401,
and the client passes that on as if there had been no earlier try: `ForbiddenError` in Python, and
"(HTTP 401)" from `cellsync patch`. After a 4xx nothing is meant to have changed, but the record
has. The caller can't know that the request was sent twice.

Right: the error says that the outcome is unknown, as `CloudError` does, and doesn't end in the bare
status. With CONTROL=1 the key is not revoked, and both calls succeed.
"""

import http.client
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from bucket import attempt, staged, vectors

import cellsync
from cellsync.cloud import Cloud


def main(rig, _):
    node, to_cut = rig.node(), []
    rig.load("r", vectors(10))
    office = Cloud(node.url, node.key)

    class LosesOneAnswer(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            onward = http.client.HTTPConnection("127.0.0.1", node.port)
            onward.request("POST", self.path, body, dict(self.headers))
            reply = onward.getresponse()
            text = reply.read()
            if to_cut:
                name = to_cut.pop()
                if not os.environ.get("CONTROL"):
                    office.revoke_key(name)
                return
            self.send_response(reply.status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        def log_message(self, *_):
            pass

    proxy = ThreadingHTTPServer(("127.0.0.1", 0), LosesOneAnswer)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    url, refused = f"http://127.0.0.1:{proxy.server_port}", []

    to_cut.append("job")
    try:
        Cloud(url, office.create_key("job")).patch("r", ["0"], ["new"])
    except cellsync.Error as error:
        print(f"Python: {error!r}")
        refused += ["0"] if isinstance(error, cellsync.ForbiddenError) else []

    to_cut.append("person")
    (rig.dir / "patch.jsonl").write_text('{"id": "1", "payload": "new"}\n')
    args = ["patch", "--region", "r", "patch.jsonl", "--url", url]
    code, said = attempt(rig, *args, CELLSYNC_ADMIN_KEY=office.create_key("person"))
    print(f"the command: {said}")
    refused += ["1"] if code and said.endswith("(HTTP 401)") else []

    happened = [id_ for id_ in refused if office.record("r", id_).payload == "new"]
    print(f"patched though refused: {happened}")
    return bool(happened)


staged(main)
