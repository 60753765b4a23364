"""An export or a bundle is broken off once its reader takes over 60 s for 64 KiB.

One reader pauses for 75 s, as behind a link that is cut, and then reads on. The node allows 60 s
for each chunk, whatever the reader has earned. So a steady reader at 12 kbps loses its reply too.

Right: a long reply is broken off only once its reader is 120 s behind 4 kbps (docs/capacity.md),
as a page of the feed is. With CONTROL=1 the pause is 20 s. It takes 80 s.
"""

import contextlib
import os
import socket
import time

from bucket import staged, vectors


def main(rig, _):
    node, readers = rig.node(), {}
    rig.load("r", vectors(10_000, 128))
    for route in ("export", "bundle"):
        far = readers[route] = socket.socket()
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        far.connect(("127.0.0.1", node.port))
        head = f"Host: n\r\nConnection: close\r\nAuthorization: Bearer {node.key}\r\n\r\n"
        far.sendall(f"GET /v1/regions/r/{route} HTTP/1.1\r\n{head}".encode())
        assert b" 200 " in far.recv(100)
    time.sleep(20 if os.environ.get("CONTROL") else 75)
    broken = 0
    for route, far in readers.items():
        data = bytearray()
        with contextlib.suppress(ConnectionError):
            while piece := far.recv(1 << 16):
                data += piece
        is_whole = data.endswith(b"\r\n0\r\n\r\n")
        print(f"the {route} {'is whole' if is_whole else 'broke off'} at {len(data)} bytes")
        broken += not is_whole
    return bool(broken)


staged(main)
