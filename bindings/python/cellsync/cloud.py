"""A small client of the cloud's admin API."""

import json
import os
import ssl
import uuid
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Literal, NamedTuple
from urllib.parse import quote, urlencode

import numpy as np
import urllib3
from numpy.typing import ArrayLike, NDArray

from ._convert import as_matrix, as_vector, to_json
from .errors import CloudError, ConflictError, ForbiddenError, InvalidError, NotFoundError

_ERRORS = {
    400: InvalidError,
    401: ForbiddenError,
    403: ForbiddenError,
    404: NotFoundError,
    409: ConflictError,
    413: InvalidError,
}
# Every write carries an idempotency key, so any request is safe to send again.
_RETRY = urllib3.Retry(
    total=6,
    allowed_methods=None,
    status_forcelist=(429, 502, 503, 504),
    backoff_factor=0.1,
    raise_on_status=False,
)


class Original(NamedTuple):
    """A record as it was given."""

    id: str
    vector: NDArray[np.float32]
    payload: Any


class Page(NamedTuple):
    """Some of a region's confirmed adds, in order."""

    captures: list[Original]
    next: str
    """Pass it as `after` to go on from here."""


class Cloud:
    """Talks to one node or balancer: the first, if `url` lists several. Threads may share it.

    The defaults are `CELLSYNC_URL`, `CELLSYNC_ADMIN_KEY` and `CELLSYNC_CA`. Requests that fail for
    load or the network are sent again, and a write takes effect once.
    """

    def __init__(
        self,
        url: str | None = None,
        key: str | None = None,
        *,
        ca: str | os.PathLike[str] | None = None,
        timeout_s: float = 600.0,
    ) -> None:
        url = url or os.environ.get("CELLSYNC_URL")
        key = key or os.environ.get("CELLSYNC_ADMIN_KEY")
        ca = ca or os.environ.get("CELLSYNC_CA")
        if not url or not key:
            raise InvalidError("give url and key, or set CELLSYNC_URL and CELLSYNC_ADMIN_KEY")
        self.url = url.partition(",")[0].strip().rstrip("/")
        # urllib3 would take a bare host for plain HTTP, and show the key to the network.
        if not self.url.startswith(("https://", "http://")):
            raise InvalidError(f"the URL {self.url!r} must start with https:// or http://")
        self._headers = {"Authorization": f"Bearer {key.strip()}"}
        self._http = urllib3.PoolManager(
            maxsize=8,
            timeout=urllib3.Timeout(connect=5, read=timeout_s),
            ssl_context=ssl.create_default_context(cafile=ca) if ca else None,
        )

    def set_collection(
        self,
        dim: int,
        metric: Literal["cosine", "l2", "dot"] = "cosine",
        *,
        model: str | None = None,
        dtype: Literal["f32", "f16"] = "f32",
    ) -> None:
        """Fix the collection's settings, before the first write or enrolment."""
        self._call("PUT", "collection", dim=dim, metric=metric, model=model, dtype=dtype)

    def set_region(
        self,
        region: str,
        captures: Literal["share", "hold"] | None = None,
        *,
        keep_captures: int | None = None,
    ) -> None:
        """Create a region, or change the settings that are given."""
        self._call("PUT", _path("regions", region), captures=captures, keep_captures=keep_captures)

    def region(self, region: str) -> dict[str, Any]:
        """Its `version`, `epoch` and `count`, with every write confirmed so far."""
        return self._call("GET", _path("regions", region))

    def upsert(
        self,
        region: str,
        ids: Iterable[str],
        vectors: ArrayLike,
        payloads: Iterable[Any] | None = None,
    ) -> int:
        """Write up to 10,000 records, all or none. Return the first version that has them."""
        names, rows = _strings(ids), as_matrix(vectors)
        given = [None] * len(rows) if payloads is None else list(payloads)
        if not len(names) == len(rows) == len(given):
            raise InvalidError("ids, vectors and payloads must have the same length")
        for row in np.flatnonzero(~np.isfinite(rows).all(axis=1)):
            raise InvalidError(f"record {row} (id {names[row]!r}): the vector is not finite")
        records = [
            {"id": name, "vector": row, "payload": payload}
            for name, row, payload in zip(names, rows, given, strict=True)
        ]
        return self._change(region, upsert=records)

    def delete(self, region: str, ids: str | Iterable[str]) -> int:
        """Delete up to 10,000 ids. Return the first version that lacks them."""
        return self._change(region, delete=_strings(ids))

    def record(self, region: str, id: str) -> Original:
        return _original(self._call("GET", _path("regions", region, "records", id)))

    def search(
        self, region: str, query: ArrayLike, k: int = 10, *, filter: Mapping[str, Any] | None = None
    ) -> dict[str, Any]:
        """The answer of the HTTP API: `hits`, `versions`, `complete` and `took_us`."""
        path = _path("regions", region, "search")
        return self._call("POST", path, vector=as_vector(query), k=k, filter=filter)

    def captures(self, region: str, after: str | None = None, limit: int = 1000) -> Iterator[Page]:
        """Every confirmed add once and in order, a page at a time, until the present."""
        while True:
            query = urlencode({"limit": limit} | ({} if after is None else {"after": after}))
            page = self._call("GET", f"{_path('regions', region, 'captures')}?{query}")
            if not page["captures"]:
                return
            after = str(page["next"])
            yield Page([_original(record) for record in page["captures"]], after)

    def enroll(self, name: str, regions: str | Iterable[str], *, replace: bool = False) -> str:
        """Return a device's token. It writes to its first region."""
        device = {"name": name, "regions": _strings(regions), "replace": replace}
        return str(self._call("POST", "devices", devices=[device])["tokens"][0])

    def reassign(self, name: str, regions: str | Iterable[str]) -> None:
        self._call("PUT", _path("devices", name), regions=_strings(regions))

    def revoke(self, name: str) -> None:
        self._call("DELETE", _path("devices", name))

    def retrain(self) -> dict[str, Any]:
        """Train a new epoch. `outcome` says whether every region has published it, or why not."""
        return self._call("POST", "retrain")

    def status(self) -> dict[str, Any]:
        """Nodes, regions, epochs and devices."""
        return self._call("GET", "status")

    def _change(self, region: str, **changes: object) -> int:
        return int(self._call("POST", _path("regions", region, "changes"), **changes)["version"])

    def _call(self, method: str, path: str, /, **fields: object) -> dict[str, Any]:
        try:
            response = self._http.request(
                method,
                f"{self.url}/v1/{path}",
                body=to_json(fields, "the request").encode() if fields else None,
                headers=self._headers | {"Idempotency-Key": uuid.uuid4().hex},
                retries=_RETRY,
                redirect=False,
            )
            answer: dict[str, Any] = response.json()
            if response.status < 300:
                return answer
            message = answer["error"]["message"]
        except urllib3.exceptions.HTTPError as error:
            raise CloudError(f"cannot reach the cloud: {error}") from error
        except (json.JSONDecodeError, UnicodeDecodeError, KeyError, TypeError) as error:
            raise CloudError(f"what answered at {self.url} is not a cellsync node") from error
        raise _ERRORS.get(response.status, CloudError)(message)


def _path(*segments: str) -> str:
    # The dots too, or the ids "." and ".." would be taken for steps in the path.
    return "/".join(quote(segment, safe="").replace(".", "%2E") for segment in segments)


def _strings(one_or_many: str | Iterable[str]) -> list[str]:
    return [one_or_many] if isinstance(one_or_many, str) else list(one_or_many)


def _original(record: Mapping[str, Any]) -> Original:
    return Original(record["id"], np.array(record["vector"], np.float32), record["payload"])
