"""A gateway answers each request with 403 and a page of 200 KB. The tablet reads all of that at
every try, though it has no use for it, which costs over 100 MB a day.

Right: in one of three tries at least, the tablet hangs up before half of the page.
CONTROL=1 has a page of 4 KB.
"""

import contextlib
import queue
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from bucket import staged, vectors
from steps import CONTROL

PIECE, PIECES = b"<p>No</p> " * 400, 1 if CONTROL else 50
carried = queue.Queue()


class Refusal(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(403)
        self.send_header("Content-Type", "text/html")
        self.send_header("Content-Length", str(len(PIECE) * PIECES))
        self.end_headers()
        sent = 0
        # At a slow link's pace, since the sockets' buffers would take the whole page at once.
        with contextlib.suppress(OSError):
            for _ in range(PIECES):
                sent += self.wfile.write(PIECE)
                time.sleep(0.05)
        carried.put(sent)


def main(rig, _):
    rig.node().upsert("r", ["a"], vectors(1))
    gateway = ThreadingHTTPServer(("127.0.0.1", 0), Refusal)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    rig.tablet("t", f"http://127.0.0.1:{gateway.server_port}", flags=())
    tries = [carried.get(timeout=120) for _ in range(3)]
    print(f"three tries carried {tries} bytes")
    return min(tries) > 100_000


staged(main)
