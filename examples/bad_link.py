"""A relay in front of a local cloud, which behaves as a poor mobile link does."""

import itertools
import select
import socket
import socketserver
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

BYTES_PER_SECOND = 200_000 / 8
# How many bytes the link carries from one cut to the next.
STRETCHES = (9_000, 70_000, 15_000, 45_000)


class BadLink(socketserver.ThreadingTCPServer):
    """It carries 200 kbps, cuts connections, and carries nothing while `is_up` is false."""

    daemon_threads = True

    def __init__(self, cloud_url: str) -> None:
        super().__init__(("127.0.0.1", 0), _Relay)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.cloud_port = urlsplit(cloud_url).port or 80
        self.is_up, self.cuts = True, 0
        self._stretches = itertools.cycle(STRETCHES)
        self._left = next(self._stretches)
        self._busy = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def carry(self, size: int) -> bool:
        """Take the time that some bytes need, and say whether they arrive."""
        with self._busy:
            time.sleep(size / BYTES_PER_SECOND)
            self._left -= size
            if self._left > 0:
                return self.is_up
            self.cuts += 1
            self._left = next(self._stretches)
            return False

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


class _Relay(socketserver.BaseRequestHandler):
    server: BadLink

    def handle(self) -> None:
        address = ("127.0.0.1", self.server.cloud_port)
        with suppress(OSError), socket.create_connection(address) as cloud:
            other_end = {self.request: cloud, cloud: self.request}
            while True:
                for end in select.select(list(other_end), [], [])[0]:
                    data = end.recv(1400)
                    if not data or not self.server.carry(len(data)):
                        return
                    other_end[end].sendall(data)
