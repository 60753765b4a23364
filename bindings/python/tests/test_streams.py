"""Exports and bundles whose replies are not one node's whole ones."""

import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

import cellsync
from cellsync.cloud import Cloud

OK = b"HTTP/1.1 200 OK\r\n"
BUNDLE = OK + b"Content-Type: application/octet-stream\r\n"
RESUMABLE = BUNDLE + b"cellsync-version: 1\r\ncellsync-checked-end: 1\r\n"
REST = b"\r\nrestcellsync-end" + (4).to_bytes(8, "little")


@contextmanager
def answering(*replies: bytes) -> Iterator[Cloud]:
    """A cloud that gives these replies, one for each connection."""
    left = list(replies)

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            while self.rfile.readline().strip():
                pass
            self.wfile.write(left.pop(0))

    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield Cloud(f"http://127.0.0.1:{server.server_address[1]}", "k" * 32)
        finally:
            server.shutdown()


@pytest.mark.parametrize("call", [Cloud.export, Cloud.bundle])
@pytest.mark.parametrize(
    "reply", [OK + b"Content-Type: text/html\r\nContent-Length: 2\r\n\r\nhi", OK + b"con", BUNDLE]
)
def test_a_login_page_or_a_cut_head_replaces_no_file(
    call: Callable[[Cloud, str, Path], None], reply: bytes, tmp_path: Path
) -> None:
    (file := tmp_path / "good").write_text("earlier")
    with answering(reply) as cloud, pytest.raises(cellsync.CloudError):
        call(cloud, "north", file)
    assert file.read_text() == "earlier"


def test_a_bundle_is_not_resumed_in_another_layout(tmp_path: Path) -> None:
    replies = RESUMABLE + b"\r\n" + b"x" * 30, RESUMABLE + b"cellsync-layout: a\r\n" + REST
    with answering(*replies) as cloud, pytest.raises(cellsync.CloudError, match="broke off"):
        cloud.bundle("north", tmp_path / "bundle")


@pytest.mark.parametrize("status", [b"200", b"202"])
def test_a_login_page_in_json_is_no_revocation(status: bytes) -> None:
    reply = b"HTTP/1.0 " + status + b' OK\r\n\r\n{"code": 401}'
    with answering(reply, reply) as cloud, pytest.raises(cellsync.CloudError, match="not a cell"):
        cloud.revoke("t")


@pytest.mark.parametrize("cut", [b"con", b"Content-Length: ", b'\r\n{"wipe": fa'])
def test_an_answer_that_is_cut_is_asked_for_again(cut: bytes) -> None:
    with answering(OK + cut, OK + b"Content-Length: 2\r\n\r\n{}") as cloud:
        cloud.revoke("t")


@pytest.mark.parametrize(
    "call", [lambda it: it.revoke("t"), lambda it: it.region("r"), Cloud.retrain, Cloud.status]
)
def test_a_login_page_with_a_state_is_no_answer(call: Callable[[Cloud], object]) -> None:
    reply = OK + b'\r\n{"login": "https://portal", "state": "xyz"}'
    with answering(reply) as cloud, pytest.raises(cellsync.CloudError, match="not a cell"):
        call(cloud)


def refusal(status: int, header: bytes = b"") -> bytes:
    return b'HTTP/1.0 %d No\r\n%b\r\n{"error": {"message": "no"}}' % (status, header)


def test_a_pause_that_would_pass_the_timeout_ends_the_call() -> None:
    closed = refusal(503, b"Retry-After: 3600\r\n")
    with answering(closed) as cloud, pytest.raises(cellsync.CloudError, match=r"^no$"):
        cloud.status()


@pytest.mark.parametrize(
    ("first", "second", "error"),
    [
        (refusal(504), refusal(401), cellsync.CloudError),
        (b"", b"HTTP/1.0 413 No\r\n\r\n<h1>", cellsync.CloudError),
        (refusal(429), refusal(401), cellsync.ForbiddenError),
        (refusal(504), refusal(409), cellsync.ConflictError),
    ],
)
def test_a_retrys_refusal_says_that_nothing_has_changed_only_if_that_is_known(
    first: bytes, second: bytes, error: type[Exception]
) -> None:
    with answering(first, second) as cloud, pytest.raises(error):
        cloud.revoke("t")


def test_a_read_leaves_no_doubt() -> None:
    with answering(refusal(504), refusal(401)) as cloud, pytest.raises(cellsync.ForbiddenError):
        cloud.status()
