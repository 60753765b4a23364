"""A tablet asks a captive portal again every second, for good, if its page comes in the clear.

The tablet's URL is https://. Like many portals, this one takes the connection and answers the TLS
hello with its login page in plain HTTP. The tablet takes that for a cut link.

Right: while a login page answers, the pauses grow with the time that the failure has lasted
(docs/links.md), and a day costs under 4 MB. With CONTROL=1 the same page comes over TLS.
"""

import contextlib
import os
import socket
import ssl
import threading
import time

from bucket import certificate, staged, vectors

PAGE = b"HTTP/1.1 200 OK\r\nContent-Length: 13\r\nConnection: close\r\n\r\n<p>Log in</p>"


def main(rig, _):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*certificate(rig, "portal", 30))
    listener, tries = socket.create_server(("127.0.0.1", 0)), []

    def portal():
        while True:
            near = listener.accept()[0]
            with contextlib.suppress(OSError):
                tries.append((time.monotonic(), len(near.recv(9999, socket.MSG_PEEK))))
                if os.environ.get("CONTROL"):
                    near = context.wrap_socket(near, server_side=True)
                near.recv(9999)
                near.sendall(PAGE)
            near.close()

    threading.Thread(target=portal, daemon=True).start()
    rig.node()
    rig.load("r", vectors(10))
    url = f"https://127.0.0.1:{listener.getsockname()[1]}"
    tablet = rig.tablet("t", url, flags=["--ca", rig.dir / "ca.pem"])
    time.sleep(15)
    since = time.monotonic()
    time.sleep(30)
    late = [size for at, size in tries if at > since]
    assert tries, "the tablet never tried"
    print(
        f"{len(late)} tries in the last 30 s, whose hellos alone make "
        f"{sum(late) * 2880 / 1e6:.0f} MB a day: {tablet.status()['last_error']}"
    )
    # Pauses of 4 s, varied by half, allow 15 at the very most.
    return len(late) > 16


staged(main)
