"""A tablet's link: a loopback TCP proxy with a rate, cuts and lost replies."""

import contextlib
import random
import socket
import threading
import time

UP, DOWN = 0, 1


class Link:
    def __init__(self, port: int, seed: int = 0) -> None:
        self.online = True
        self.bytes_per_s = 0.0  # each way; 0 is unlimited
        self.cut_every_bytes = 0  # mean
        self.lost_replies = 0.0
        self.carried = [0, 0]
        self.cuts = 0
        self.connections = 0
        self._port = port
        self._free_at = [0.0, 0.0]
        self._random = random.Random(seed)
        self._lock = threading.Lock()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            near, _ = self._listener.accept()
            self.connections += 1
            threading.Thread(target=self._carry, args=(near,), daemon=True).start()

    def _carry(self, near: socket.socket) -> None:
        with (
            contextlib.suppress(OSError),
            near,
            socket.create_connection(("127.0.0.1", self._port)) as far,
        ):
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            last_way = [UP]
            down = threading.Thread(
                target=self._pump, args=(far, near, DOWN, last_way), daemon=True
            )
            down.start()
            self._pump(near, far, UP, last_way)
            down.join()  # neither end closes while the other pump may still use it

    def _pump(self, source: socket.socket, sink: socket.socket, way: int, last: list[int]) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1400 if self.bytes_per_s else 32768):
                starts_reply, last[0] = way == DOWN and last[0] == UP, way
                if not self.online:
                    break
                cut = self.cut_every_bytes and len(data) / self.cut_every_bytes
                if self._random.random() < cut + starts_reply * self.lost_replies:
                    self.cuts += 1
                    sink.sendall(data[: self._random.randrange(len(data))])
                    break
                self._pace(way, len(data))
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _pace(self, way: int, size: int) -> None:
        with self._lock:
            self.carried[way] += size
            if not self.bytes_per_s:
                return
            # One packet of credit, so that oversleeping doesn't lower the rate.
            cost = size / self.bytes_per_s
            due = self._free_at[way] = max(self._free_at[way], time.monotonic() - cost) + cost
        time.sleep(max(0.0, due - time.monotonic()))
