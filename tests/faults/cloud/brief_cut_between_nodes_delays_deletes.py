"""Two nodes serve idle tablets that sync by themselves. For half a second, one node's connections
to the other are refused, so it commits some deletes itself. It never tells the regions' writer,
which holds the tablets' polls and supposes that nobody else writes. The tablets find the deleted
record for up to a minute.

Right: the deletes reach the tablets within seconds.
"""

import contextlib
import os
import socket
import threading
import time

from bucket import staged, vectors
from rig import Node

CONTROL = bool(os.environ.get("CONTROL"))
PATIENCE_S = float(os.environ.get("PATIENCE_S", 10))
REGIONS = [f"r{at}" for at in range(10)]  # so that each node writes some


class Path:
    """A proxy that can refuse connections, as one does while it restarts."""

    def __init__(self, target):
        self.target, self.port = target, 0
        self.open()

    def open(self):
        listener = socket.create_server(("127.0.0.1", self.port))
        self.port, self.sockets = listener.getsockname()[1], [listener]
        threading.Thread(target=self.accept, args=(listener,), daemon=True).start()

    def accept(self, listener):
        while True:
            try:
                near, _ = listener.accept()
            except OSError:
                return
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def close(self):
        for one in self.sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
        self.sockets[0].close()


def main(rig, _):
    near = rig.node()
    args = ["cloud", "--store", rig.dir / "store", "--cache", rig.dir / "far"]
    far = Node(args, dict(rig.env), near.key, rig.dir / "far.log")
    path = Path(far.port)
    far.args += ["--advertise", f"http://127.0.0.1:{path.port}"]
    rig.servers.append(far)
    far.start()
    base, tablets = vectors(3), {}
    for region in REGIONS:
        near.upsert(region, ["a", "b", "kept"], base)
        tablets[region] = rig.tablet(f"t-{region}", far.url, region, flags=())
        tablets[region].sync()

    # The writer reads its logs once a minute anyway, which may hide the bug from one try.
    for id_ in "ab":
        time.sleep(8)
        if not CONTROL:
            path.close()
        for region in REGIONS:
            near.change(region, delete=[id_])
        time.sleep(0.6)
        if not CONTROL:
            path.open()
        began, waiting = time.monotonic(), REGIONS
        while waiting and time.monotonic() < began + PATIENCE_S:
            time.sleep(0.1)
            waiting = [region for region in waiting if id_ in tablets[region].ids(base[0])]
        print(
            f"{time.monotonic() - began:.1f} s after the cut, {len(waiting)} tablets still find "
            f"{id_!r}"
        )
        if waiting:
            return True
    return None


staged(main)
