"""Python's `Cloud.export` raises urllib3's own error if the link cuts the body of a refusal.

Right: the request is sent again, and any failure is one of the package's errors.
With CONTROL=1 nothing is cut.
"""

import os
import socket
import subprocess
import sys
import threading

from bucket import staged

PROGRAM = """
import sys, cellsync
from cellsync.cloud import Cloud

try:
    Cloud(sys.argv[1]).export("absent", "out.jsonl")
except Exception as error:
    print(type(error))
    sys.exit(0 if isinstance(error, cellsync.Error) else 3)
"""


def relay(server, port):
    """Passes requests on, and drops the last byte of the first answer."""
    cut = 0 if os.environ.get("CONTROL") else 1
    while True:
        with server.accept()[0] as near, socket.create_connection(("127.0.0.1", port)) as far:
            far.sendall(near.recv(1 << 16))
            answer = b""
            while not answer.endswith(b"}}"):
                answer += far.recv(1 << 16)
            near.sendall(answer[: len(answer) - cut])
        cut = 0


def main(rig, _):
    node = rig.node()
    server = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(server, node.port), daemon=True).start()
    command = [sys.executable, "-c", PROGRAM, f"http://127.0.0.1:{server.getsockname()[1]}"]
    code = subprocess.run(command, env=rig.env, cwd=rig.dir, timeout=50).returncode
    assert code in (0, 3)
    return code == 3


staged(main)
