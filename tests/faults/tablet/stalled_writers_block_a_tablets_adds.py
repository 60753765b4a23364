"""Four clients of a tablet's local port each begin an add with a chunked body, and then freeze, as
a paused or backgrounded process does. A fifth client adds one capture.

That add waits for a minute, until the four time out. They have sent 12 bytes of body each.

Right: the add returns within 10 s. With CONTROL=1 three clients freeze.
"""

import socket
import time

from boots import add
from bucket import staged, vectors
from steps import CONTROL


def main(rig, _):
    _, tablet = rig.pair(vectors(10))
    frozen = [socket.create_connection(("127.0.0.1", tablet.port)) for _ in range(4 - CONTROL)]
    head = (
        f"POST /v1/add HTTP/1.1\r\nHost: t\r\nAuthorization: Bearer {tablet.key}\r\n"
        "Transfer-Encoding: chunked"
    )
    for client in frozen:
        client.sendall(head.encode() + b'\r\n\r\nc\r\n{"records":[\r\n')
    time.sleep(0.5)
    began = time.monotonic()
    add(tablet, "k", "a capture")
    print(
        f"beside {len(frozen)} frozen clients, an add took "
        f"{(took := time.monotonic() - began):.1f} s"
    )
    return took > 10


staged(main)
