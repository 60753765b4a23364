"""Something takes a tablet's connections and then closes them, as a TCP balancer does while no node
is up. That once counted as a cut link, so the tablet sent a TLS hello of 1.5 KB every second for
ever, and kept its radio awake. It takes two and a half minutes.

Right: after 90 s of that, at most 15 tries a minute. With CONTROL=1 the listener answers each hello
with a line of text.
"""

import os
import socket
import threading
import time
from contextlib import suppress

from bucket import staged, vectors

CONTROL = os.environ.get("CONTROL") == "1"


def serve(listener, hellos):
    while True:
        connection, _ = listener.accept()
        with connection, suppress(OSError):
            connection.settimeout(2)
            hellos.append(len(connection.recv(1 << 16)))
            if CONTROL:
                connection.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")


def main(rig, _):
    rig.node().upsert("r", ["a"], vectors(1))
    listener, hellos = socket.create_server(("127.0.0.1", 0)), []
    threading.Thread(target=serve, args=(listener, hellos), daemon=True).start()
    tablet = rig.tablet("t", f"https://127.0.0.1:{listener.getsockname()[1]}", flags=())
    time.sleep(90)
    assert hellos, tablet.status()
    before = len(hellos)
    time.sleep(60)
    late = hellos[before:]
    print(f"{len(late)} tries in a minute: {sum(late) * 1440 / 1e6:.0f} MB a day, in hellos alone")
    return len(late) > 15


staged(main)
