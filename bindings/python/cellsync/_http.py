"""How a request reaches a cloud: its nodes in turn, retries, errors and checked streams."""

import io
import json
import os
import ssl
import time
import uuid
from functools import partial
from typing import IO, Any
from urllib.parse import urlencode

import urllib3

from ._convert import to_json
from .errors import CloudError, ConflictError, Error, ForbiddenError, InvalidError, NotFoundError

_ERRORS = {
    400: InvalidError,
    401: ForbiddenError,
    403: ForbiddenError,
    404: NotFoundError,
    409: ConflictError,
    413: InvalidError,
}
_TRANSIENT = (429, 502, 503, 504)
# OpenSSL's codes for a chain that ends in an unknown root, or in no root.
_UNKNOWN_AUTHORITY = (19, 20)
_ATTEMPTS = 8
_CONNECT_S = 5.0
_SMALL_BODY_BYTES = 16 << 10
# How long a node may be silent at first. A download has longer, as an export can't be resumed.
_FIRST_SILENCE_S = 15.0
_FIRST_STREAM_SILENCE_S = 120.0
# A URL that asks for a longer pause is passed over meanwhile.
_SHORT_PAUSE_S = 5.0
_RUNNING = 202
# A node's refusals that hold for every copy of a request. Any other says nothing of earlier ones.
_FINAL = (400, 404, 409, 413)
# The ends of the routes that take a POST, and change nothing.
_READS = ("/search", "/list", "/count", "/lookup")
_REFUSED_BEFORE = "cellsync-refused-before"
# An answer that only says that a write is done is empty, or has one of these fields.
_ECHOED = {"metric", "captures", "regions", "wipe"}
# A node ends a stream with this mark and its length in 8 bytes, if the header asks for that.
_CHECKED_END = "cellsync-checked-end"
_DISTINCT_IDS = "cellsync-distinct-ids"
_ORDERS = "cellsync-orders"
_END_MARK = b"cellsync-end"
# A bundle's bytes differ between releases. A request with this header promises to check for that.
LAYOUT = "cellsync-layout"


class Connection:
    """Sends requests to the nodes that `url` names, with commas between."""

    def __init__(
        self,
        url: str,
        key: str,
        ca: str | os.PathLike[str] | None,
        timeout_s: float,
        model: str | None,
    ) -> None:
        self._model = model
        self._urls = [one.strip().rstrip("/") for one in url.split(",")]
        self._turn, self._timeout_s = 0, timeout_s
        for one in self._urls:
            # urllib3 would take a bare host for plain HTTP, and show the key to the network.
            if not one.startswith(("https://", "http://")):
                raise InvalidError(f"the URL {one!r} must start with https:// or http://")
        self._headers = {"Authorization": f"Bearer {key.strip()}", "Prefer": "respond-async"}
        self._new_pool = partial(
            urllib3.PoolManager,
            maxsize=8,
            retries=False,
            ssl_context=ssl.create_default_context(cafile=ca) if ca else None,
        )
        self._pools = [(os.getpid(), self._new_pool())]

    @property
    def _http(self) -> urllib3.PoolManager:
        """This process's own connections. On inherited ones it would read others' answers."""
        if self._pools[-1][0] != os.getpid():
            # The parent's are kept: closing them takes locks that its threads may have held.
            self._pools.append((os.getpid(), self._new_pool()))
        return self._pools[-1][1]

    @property
    def url(self) -> str:
        """The URL that the next request goes to."""
        return self._urls[self._turn % len(self._urls)]

    def call(self, method: str, path: str, /, **fields: object) -> dict[str, Any]:
        return self.call_with(method, path, to_json(fields, "the request") if fields else None)

    def write(self, method: str, path: str, /, **fields: object) -> dict[str, Any]:
        """A call whose answer says only that it is done, which a login page must not pass for."""
        answer = self.call(method, path, **fields)
        self._check_origin(not answer or not _ECHOED.isdisjoint(answer))
        return answer

    def call_for(self, field: str, method: str, path: str, /, **fields: object) -> dict[str, Any]:
        """A call whose answer is passed on whole. A node's always has `field`."""
        answer = self.call(method, path, **fields)
        self._check_origin(field in answer)
        return answer

    def _check_origin(self, is_from_node: bool) -> None:
        if not is_from_node:
            raise CloudError(f"what answered at {self.url} is not a cellsync node")

    def call_with(self, method: str, path: str, body: bytes | None) -> dict[str, Any]:
        return self._decode(self._send(method, path, body))

    def call_as(self, request_key: str, method: str, path: str, body: bytes) -> dict[str, Any]:
        """A call whose repeats get its first success, but are tried anew after a refusal.

        A refusal is final for its key. So each repeat goes through the same row of keys, up to the
        first that the cloud has not refused before.
        """
        refusals = 0
        while True:
            key = f"{request_key}-{refusals}" if refusals else request_key
            response = self._send(method, path, body, request_key=key)
            if _REFUSED_BEFORE not in response.headers:
                return self._decode(response)
            refusals += 1

    def download(self, path: str) -> bytes:
        """An answer that is no JSON, and that its caller checks."""
        response = self._send("GET", path, None)
        if response.status != 200:
            self._decode(response)
        return response.data

    def stream(self, path: str) -> urllib3.BaseHTTPResponse:
        response = self._send("GET", path, None, stream=True)
        if response.status != 200:
            self._decode(response)
        if _CHECKED_END not in response.headers:
            response.close()
            raise CloudError(f"what answered at {self.url} is not a cellsync node, or broke off")
        return response

    def _decode(self, response: urllib3.BaseHTTPResponse) -> dict[str, Any]:
        try:
            answer: dict[str, Any] = response.json()
            if response.status < 300:
                self._check_origin(isinstance(answer, dict))
                return answer
            message = answer["error"]["message"]
        except (json.JSONDecodeError, UnicodeDecodeError, KeyError, TypeError) as error:
            cause = f"what answered at {self.url} is not a cellsync node (HTTP {response.status})"
            if response.status == 413:
                cause = "a proxy in front of the cloud limits the size of a request's body"
                raise InvalidError(cause) from error
            raise CloudError(cause) from error
        raise _ERRORS.get(response.status, CloudError)(message)

    def _send(
        self,
        method: str,
        path: str,
        body: bytes | None,
        *,
        stream: bool = False,
        request_key: str | None = None,
    ) -> urllib3.BaseHTTPResponse:
        # Every attempt has the same idempotency key, so any request is safe to send again.
        headers = self._headers | {"Idempotency-Key": request_key or uuid.uuid4().hex}
        headers |= {_CHECKED_END: "1", _DISTINCT_IDS: "1", _ORDERS: "1"}
        if body:
            headers["Content-Length"] = str(len(body))
        if self._model is not None and method != "GET" and path != "collection":
            path += ("&" if "?" in path else "?") + urlencode({"model": self._model})
        pauses = [0.05 * 2**attempt for attempt in range(_ATTEMPTS - 1)]
        silence_s = _FIRST_STREAM_SILENCE_S if stream else _FIRST_SILENCE_S
        # The last URL that is tried may be down, while another has shown what is wrong.
        refusal: tuple[int, urllib3.BaseHTTPResponse] | None = None
        failure: urllib3.exceptions.HTTPError | None = None
        is_write = method != "GET" and not f"/{path}".partition("?")[0].endswith(_READS)
        is_in_doubt = False
        not_before: dict[str, float] = {}
        patience_s = self._timeout_s
        while True:
            turn = self._turn
            base = self._urls[turn % len(self._urls)]
            read_s = min(silence_s, self._timeout_s) if pauses else self._timeout_s
            # urllib3 sends each piece of a body under the timeout for connecting.
            connect_s = read_s if body and len(body) > _SMALL_BODY_BYTES else _CONNECT_S
            try:
                response = self._http.request(
                    method,
                    f"{base}/v1/{path}",
                    io.BytesIO(body) if body else None,
                    headers=headers,
                    redirect=False,
                    preload_content=not stream,
                    timeout=urllib3.Timeout(connect=connect_s, read=read_s),
                )
                is_streamed = stream and response.status == 200
                if stream and not is_streamed:
                    response.read(cache_content=True)
                if not is_streamed and _is_cut(response):
                    raise urllib3.exceptions.ProtocolError("its answer broke off")
                if response.status == _RUNNING:
                    self._check_origin(self._decode(response).get("state") == "running")
                    is_in_doubt = is_write
                    continue
                if response.status not in _TRANSIENT or not pauses:
                    break
                is_in_doubt |= is_write and response.status >= 500
                response.drain_conn()
                refusal = turn, response
                asked = _pause_asked(response)
            except urllib3.exceptions.HTTPError as error:
                if not _is_of_dead_node(error):
                    refusal, failure = None, error
                    is_in_doubt |= is_write and not _remedy(error)
                if refusal and not pauses:
                    self._turn, response = refusal
                    break
                if not pauses:
                    cause = failure or error
                    raise CloudError(f"cannot reach the cloud: {cause}{_remedy(cause)}") from cause
                if _is_silence(error):
                    silence_s *= 2  # So that a cloud which is only slow gets its time.
                asked = 0
            if asked > _SHORT_PAUSE_S:
                not_before[base], asked = time.monotonic() + asked, 0
            wait_s, next_turn = self._soonest(turn, not_before)
            if wait_s > patience_s:
                break
            self._turn, patience_s = next_turn, patience_s - wait_s
            time.sleep(max(pauses.pop(0), asked, wait_s))
        if is_in_doubt and 300 <= response.status < 500:
            self._check_final(response)
        return response

    def _soonest(self, turn: int, not_before: dict[str, float]) -> tuple[float, int]:
        """How long to wait for the first URL after `turn` that may be asked, and its turn."""
        now, count = time.monotonic(), len(self._urls)
        return min(
            (max(0.0, not_before.get(self._urls[later % count], now) - now), later)
            for later in range(turn + 1, turn + 1 + count)
        )

    def _check_final(self, response: urllib3.BaseHTTPResponse) -> None:
        """Keep the refusal of a write's retry from saying that nothing has changed."""
        try:
            self._decode(response)
        except Error as error:
            if response.status not in _FINAL or not _is_nodes_error(response):
                raise CloudError(
                    f"{error}. That was the answer to a retry, and an earlier try may have taken "
                    "effect"
                ) from error


def _is_nodes_error(response: urllib3.BaseHTTPResponse) -> bool:
    try:
        return isinstance(response.json()["error"]["message"], str)
    except (ValueError, KeyError, TypeError):
        return False


def _pause_asked(response: urllib3.BaseHTTPResponse) -> float:
    try:
        return urllib3.Retry().get_retry_after(response) or 0
    except urllib3.exceptions.InvalidHeader:
        return 0


def _is_of_dead_node(error: urllib3.exceptions.HTTPError) -> bool:
    """Whether no connection was made, so that the attempt has neither done nor shown anything."""
    return isinstance(error, urllib3.exceptions.ConnectTimeoutError)


def _remedy(error: urllib3.exceptions.HTTPError) -> str:
    """What to do, if the node's certificate is from an authority that isn't trusted."""
    if any(getattr(cause, "verify_code", None) in _UNKNOWN_AUTHORITY for cause in error.args):
        return ": give the cloud's ca.pem, which is in each node's cache, as ca or CELLSYNC_CA"
    return ""


def _is_silence(error: urllib3.exceptions.HTTPError) -> bool:
    """Whether a node that took the connection was too slow to take the body, or to answer."""
    return isinstance(error, urllib3.exceptions.ReadTimeoutError) or any(
        isinstance(cause, TimeoutError) for cause in error.args
    )


def _is_cut(response: urllib3.BaseHTTPResponse) -> bool:
    """Whether an answer ended early where no length shows it: in its head, or at a proxy."""
    if response.chunked or response.headers.get("Content-Length", "").isdigit():
        return False
    try:
        response.json()
    except ValueError:
        return response.data[:1] in (b"", b"{")
    return False


def save_stream(response: urllib3.BaseHTTPResponse, out: IO[bytes]) -> bool:
    """Write a streamed body without its end, and say whether it was whole."""
    end_bytes = len(_END_MARK) + 8
    start, tail = out.tell(), b""
    try:
        for chunk in response.stream():
            tail += chunk
            body_bytes = max(0, len(tail) - end_bytes)
            out.write(tail[:body_bytes])
            tail = tail[body_bytes:]
    except urllib3.exceptions.HTTPError:
        return False
    return tail == _END_MARK + (out.tell() - start).to_bytes(8, "little")
