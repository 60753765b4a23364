"""A killed import can't be run again after a reboot, or in a new container.

The command is killed while it awaits the answer to its commit, which the cloud carries out. Its
only note of that request is a file's name in TMPDIR. Without that, the same command gets 409, "give
other ids, or ask for that with --overwrite". The first advice doubles every record, and the second
undoes what has been written since. A job that is retried until it succeeds never does.

Right: the second run succeeds, or says that the region has this very file already. With CONTROL=1
it has the first run's TMPDIR.
"""

import http.client
import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
from bucket import attempt, staged, vectors
from rig import binary


def main(rig, _):
    node, is_committed = rig.node(), threading.Event()

    class LateAnswer(BaseHTTPRequestHandler):
        """Passes all on, but keeps the answer to the commit back."""

        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            onward = http.client.HTTPConnection("127.0.0.1", node.port)
            onward.request(self.command, self.path, body, dict(self.headers))
            reply = onward.getresponse()
            text = reply.read()
            if self.path.endswith("/import") and reply.status == 200:
                is_committed.set()
                threading.Event().wait()
            self.send_response(reply.status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_POST

        def log_message(self, *_):
            pass

    proxy = ThreadingHTTPServer(("127.0.0.1", 0), LateAnswer)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    first, second = rig.dir / "tmp1", rig.dir / "tmp2"
    first.mkdir()
    second.mkdir()
    np.save(rig.dir / "in.npy", vectors(100))
    args = ["import", "--region", "r", rig.dir / "in.npy"]
    env = rig.env | {"TMPDIR": str(first), "CELLSYNC_URL": f"http://127.0.0.1:{proxy.server_port}"}
    with subprocess.Popen([binary(), *args], env=env) as command:
        was_committed = is_committed.wait(60)
        command.kill()
    assert was_committed, "the first run never committed"
    code, said = attempt(rig, *args, TMPDIR=str(first if os.environ.get("CONTROL") else second))
    print(said)
    return code != 0 and "give other ids" in said


staged(main)
