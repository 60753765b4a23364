"""An import's commit takes up to 45 s, as its bucket is slow. The command asks after it twice a
second, through a gateway that answers one request in five with 502.

The command counts those over the whole wait, though good answers come between them, and exits with
1 at the eighth. The import then takes effect all the same.

Right: the command succeeds. With CONTROL=1 the gateway stops failing after seven times.
"""

import http.client
import itertools
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
from bucket import attempt, last_line, node_on, staged, vectors
from steps import CONTROL


def main(rig, bucket):
    node, asked, failures = node_on(rig, "s3://bucket/cloud"), itertools.count(1), []
    node.upsert("r", ["a"], vectors(1))

    class Gateway(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def answer(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if (
                self.path.endswith("/import")
                and next(asked) % 5 == 0
                and not (CONTROL and len(failures) == 7)
            ):
                status, data = 502, b"Bad Gateway"
                failures.append(time.monotonic())
            else:
                link = http.client.HTTPConnection("127.0.0.1", node.port)
                link.request(self.command, self.path, body, dict(self.headers))
                status, data = (reply := link.getresponse()).status, reply.read()
            (
                self.send_response(status),
                self.send_header("Content-Length", len(data)),
                self.end_headers(),
            )
            self.wfile.write(data)

        do_GET = do_POST = answer

    gateway = ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    np.save(rig.dir / "rows.npy", vectors(1000))

    def delay(call):
        if call.method == "PUT" and "/published/" in call.name and time.monotonic() < until:
            time.sleep(5)
        while call.method == "PUT" and "/editions/" in call.name and time.monotonic() < until:
            time.sleep(0.1)

    until, bucket.hook = time.monotonic() + 45, delay
    url = f"http://127.0.0.1:{gateway.server_port}"
    code, said = attempt(
        rig, "import", "--region", "r", rig.dir / "rows.npy", limit_s=120, CELLSYNC_URL=url
    )
    until = 0
    time.sleep(12 if code else 0)
    count = node.call("GET", "/v1/regions/r")["count"]
    print(last_line(said))
    print(
        f"{len(failures)} of {next(asked) - 1} requests got 502; the command exits with {code}, "
        f"and the region has {count} records"
    )
    assert len(failures) >= 7, "the commit ended too soon"
    return code != 0


staged(main)
