"""A small client of the cloud's admin API."""

import base64
import hashlib
import math
import os
import re
import stat
import tempfile
import threading
import time
import warnings
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from datetime import datetime, timedelta
from pathlib import Path
from typing import IO, Any, Literal, NamedTuple
from urllib.parse import quote, urlencode

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._convert import as_bytes, as_column, as_matrix, as_names, as_regions, as_vector, to_json
from ._enrolments import Roster, enrolment_requests
from ._http import LAYOUT, Connection, save_stream
from ._native import file_name
from .errors import CloudError, Error, InvalidError, NotFoundError

_VERSION = "cellsync-version"
_FRUITLESS_RESUMES = 4
_AUDIT_PAGE = _LIST_PAGE = 10_000
_FILES_PAGE = 10_000
_MAX_FILE_NAMES = 1000
_MAX_FILE_BYTES = 32 << 20
_OTHER_FORMATS = re.compile(
    r"\.(7z|arrow|avro|br|bz2|csv|db|duckdb|feather|gz|h5|hdf5|ipc|lz4|mat|np[yz]|ods|orc|parquet"
    r"|pickle|pkl|pq|pth?|rar|safetensors|sqlite|tar|tgz|tsv|[bfi]vecs|xlsx?|xml|xz|zip|zstd?)"
)
# A page's captures as JSON, and the cursor after them.
_RawPage = tuple[list[dict[str, Any]], str]


class Original(NamedTuple):
    """A record as it was given."""

    id: str
    vector: NDArray[np.float32]
    payload: Any


class Listed(NamedTuple):
    """A record without its vector."""

    id: str
    payload: Any


class Capture(Original):
    """A device's add, as the cloud confirmed it."""

    time: datetime
    """When the cloud logged it."""
    order: str | None
    """Names it among its id's captures, of which the highest wins. A node of 0.4.0 gives none."""


class KeptWrite(NamedTuple):
    """A write to an id. Only an add has an order, a vector and a payload."""

    kind: Literal["add", "delete", "office_upsert", "office_delete"]
    time: datetime
    """When the cloud logged it."""
    order: str | None
    vector: NDArray[np.float32] | None
    payload: Any


class IdReport(NamedTuple):
    """What has become of an id. A held capture or a record has a vector and a payload."""

    id: str
    state: Literal["held", "record", "deleted", "unknown"]
    """An unknown id has expired or has not arrived. That is no sign of a delete."""
    order: str | None
    """That of a held capture."""
    vector: NDArray[np.float32] | None
    payload: Any
    writes: list[KeptWrite] | None
    """If they were asked for, each before those that beat it."""


class OpenConflict(NamedTuple):
    """An id that two folders of one tablet have written without knowing of each other."""

    id: str
    time: datetime
    """When the cloud logged the second of the two."""


class _ThisThread(threading.local):
    def __init__(self) -> None:
        # The page that each of its loops over `Cloud.captures` is at.
        self.open_pages: dict[tuple[Cloud, str, object], Page] = {}


_this_thread = _ThisThread()


class Written(int):
    """The first version that has a write."""

    left_out: list[str]
    """The ids that `unless_written_since` has left as they were."""


class Promoted(NamedTuple):
    """What became of the ids that were to be promoted."""

    version: int
    promoted: list[str]
    skipped: list[str]
    """Those that are deleted, expired, unknown or records already, or have another live capture."""


class FileInfo(NamedTuple):
    """One of a region's files."""

    name: str
    bytes: int
    time: datetime
    """When it was last uploaded or shared."""
    shared: bool
    """Whether the region's tablets can read it."""


class SharedFiles(NamedTuple):
    """What became of the files that were to be shared."""

    shared: list[str]
    missing: list[str]
    """Those of which the cloud has no sound copy. A tablet may have yet to send them."""


class AuditPage(NamedTuple):
    """Some admin writes, oldest first, each with its `time`, `key`, `action` and `region`."""

    entries: list[dict[str, Any]]
    next: str
    """Pass it as `after` to go on from here."""


class Page(NamedTuple):
    """Some of a region's confirmed adds, in order."""

    captures: list[Capture]
    next: str
    """Pass it as `after` to go on from here."""


class Cloud:
    """Talks to any node of a cloud. Threads and forked processes may share it.

    The defaults are `CELLSYNC_URL`, `CELLSYNC_ADMIN_KEY` and `CELLSYNC_CA`. A request that fails
    for load or the network is sent again, to each URL in turn if `url` has several with commas
    between. So is one that gets no answer in 15 s, or a download in 120 s. That wait then doubles,
    up to `timeout_s`. A write takes effect once.

    With `model`, writes and searches raise `ConflictError` unless the collection names that
    embedding model. Only the collection's settings can be changed regardless.
    """

    def __init__(
        self,
        url: str | None = None,
        key: str | None = None,
        *,
        ca: str | os.PathLike[str] | None = None,
        timeout_s: float = 600.0,
        model: str | None = None,
    ) -> None:
        url = url or os.environ.get("CELLSYNC_URL")
        key = key or os.environ.get("CELLSYNC_ADMIN_KEY")
        ca = ca or os.environ.get("CELLSYNC_CA")
        if not url or not key:
            raise InvalidError("give url and key, or set CELLSYNC_URL and CELLSYNC_ADMIN_KEY")
        self._http = Connection(url, key, ca, timeout_s, model)

    @property
    def url(self) -> str:
        """The URL that the next request goes to."""
        return self._http.url

    def set_collection(
        self,
        dim: int,
        metric: Literal["cosine", "l2", "dot"] = "cosine",
        *,
        model: str | None = None,
        dtype: Literal["f32", "f16"] = "f32",
    ) -> None:
        """Fix the collection's settings, before the first write or enrolment."""
        self._http.write("PUT", "collection", dim=dim, metric=metric, model=model, dtype=dtype)

    def set_default_captures(self, captures: Literal["share", "hold"]) -> None:
        """Set what regions that are made from now on do with captures."""
        self._http.write("PUT", "collection", captures=captures)

    def set_region(
        self,
        region: str,
        captures: Literal["share", "hold"] | None = None,
        *,
        keep_captures: int | None = None,
    ) -> None:
        """Create a region, or change the settings that are given."""
        self._http.write(
            "PUT", _path("regions", region), captures=captures, keep_captures=keep_captures
        )

    def region(self, region: str) -> dict[str, Any]:
        """Its `version`, `epoch` and `count`, with every write confirmed so far."""
        return self._http.call_for("version", "GET", _path("regions", region))

    def delete_region(self, region: str) -> None:
        """Delete a region that has no tablets, and no held captures that are not acknowledged."""
        self._http.write("DELETE", _path("regions", region))

    def upsert(
        self,
        region: str,
        ids: Iterable[str],
        vectors: ArrayLike,
        payloads: Iterable[Any] | None = None,
        *,
        unless_written_since: int | None = None,
    ) -> Written:
        """Write up to 10,000 records, all or none. Return the first version that has them.

        `unless_written_since` is the version that the caller has read. The ids that have been
        written since then, or have a held capture, stay as they are, and are the `left_out`.
        """
        rows = as_matrix(vectors)
        names = as_column([ids] if isinstance(ids, str) else ids, "ids", len(rows))
        for row in np.flatnonzero(~np.isfinite(rows).all(axis=1)).tolist():
            raise InvalidError(f"record {row} (id {names[row]!r}): the vector is not finite")
        # Nine digits keep a float32 exactly, and are far quicker to write than `json`'s seventeen.
        form = b'{"id":%b,"payload":%b,"vector":[' + b",".join([b"%.9g"] * rows.shape[1]) + b"]}"
        records = []
        for row, payload in enumerate(as_column(payloads, "payloads", len(rows))):
            name = to_json(names[row], f"record {row}: the id")
            text = to_json(payload, f"record {row}: the payload")
            records.append(form % (name, text, *rows[row].tolist()))
        return self._change(region, "upsert", b"[%b]" % b",".join(records), unless_written_since)

    def patch(
        self,
        region: str,
        ids: Iterable[str],
        payloads: Iterable[Any],
        *,
        unless_written_since: int | None = None,
    ) -> Written:
        """Replace the payloads of up to 10,000 records, all or none. Otherwise as `upsert`."""
        if isinstance(ids, set | frozenset) and len(ids) > 1:
            raise InvalidError("ids must be in the payloads' order, and a set has none")
        names = as_names(ids)
        pairs = zip(names, as_column(payloads, "payloads", len(names)), strict=True)
        patch = [{"id": name, "payload": payload} for name, payload in pairs]
        return self._change(region, "patch", to_json(patch, "the patches"), unless_written_since)

    def rollback(self, region: str, version: int) -> int:
        """Make a new version with the records of one of the last seven days, and return it."""
        path = _path("regions", region, "rollback")
        return int(self._http.call("POST", path, version=version)["version"])

    def delete(
        self, region: str, ids: str | Iterable[str], *, unless_written_since: int | None = None
    ) -> Written:
        """Delete up to 10,000 ids, all or none. The rest is as for `upsert`."""
        return self._change(region, "delete", to_json(as_names(ids), "ids"), unless_written_since)

    def record(self, region: str, id: str) -> Original:
        # A proxy may tidy such an id in a path, and a lookup has its ids in the body.
        if {"", ".", ".."} & set(id.split("/")):
            [report] = self.lookup(region, id)
            if report.state == "record" and report.vector is not None:
                return Original(id, report.vector, report.payload)
            if report.state != "held":
                raise NotFoundError(f"{region} has no record {id!r}")
        record = self._http.call("GET", _path("regions", region, "records", id))
        if record["id"] != id:
            raise CloudError(f"a proxy has changed the id {id!r} in a path")
        return Original(record["id"], np.array(record["vector"], np.float32), record["payload"])

    def records(self, region: str, filter: Mapping[str, Any] | None = None) -> Iterator[Listed]:
        """The records that match, each once. A loop may delete or patch them as it goes.

        Give those writes `unless_written_since`, or they may end a tablet's later correction.
        """
        path, after = _path("regions", region, "list"), None
        while True:
            page = self._http.call("POST", path, filter=filter, after=after, limit=_LIST_PAGE)
            yield from (Listed(record["id"], record["payload"]) for record in page["records"])
            if (after := page["next"]) is None:
                return

    def count(
        self, region: str, filter: Mapping[str, Any] | None = None, *, by: str | None = None
    ) -> dict[str, Any]:
        """The `count` of the records that match, their `groups` by a field, and the `version`."""
        path = _path("regions", region, "count")
        return self._http.call_for("count", "POST", path, filter=filter, by=by)

    def search(
        self,
        region: str,
        query: ArrayLike | None = None,
        k: int = 10,
        *,
        text: str | None = None,
        like: str | Mapping[str, str | None] | None = None,
        group_by: str | None = None,
        after: str | None = None,
        filter: Mapping[str, Any] | None = None,
    ) -> dict[str, Any]:
        """Search one region, as `Device.search` does.

        The answer is that of the HTTP API: `hits`, `next`, `versions`, `complete` and `took_us`.
        """
        fields = _query(query, like, text=text, k=k, group_by=group_by, after=after, filter=filter)
        return self._http.call_for("hits", "POST", _path("regions", region, "search"), **fields)

    def search_regions(
        self,
        query: ArrayLike | None = None,
        k: int = 10,
        *,
        regions: str | Iterable[str] | None = None,
        like: str | Mapping[str, str | None] | None = None,
        group_by: str | None = None,
        after: str | None = None,
        filter: Mapping[str, Any] | None = None,
    ) -> dict[str, Any]:
        """Search all regions as one, or those in `regions`.

        The answer is as for `search`. If a region couldn't be searched, `complete` is false and
        `versions` lacks it. With several regions, `like` is `{"id": ..., "region": ...}`.
        """
        names = None if regions is None else as_names(regions)
        fields = _query(
            query, like, regions=names, k=k, group_by=group_by, after=after, filter=filter
        )
        return self._http.call_for("hits", "POST", _path("search"), **fields)

    # `read_ahead`: Off by default, as it costs a thread, and a page that a loop may never get. It
    # about doubles a promoting job's speed on a bucket. Turn it on in a job that reads a long feed.
    # See journal/the-promotion-job.md.
    def captures(
        self,
        region: str,
        after: str | None = None,
        limit: int = 10_000,
        *,
        read_ahead: bool = False,
    ) -> Iterator[Page]:
        """Every confirmed add once and in order, a page at a time, until the present.

        The loop ends however busy the feed is: it may leave out what comes after its first round.
        No page has an id twice, so that an id names one capture while a loop is at its page.
        Reading lets nothing expire: `ack` does. With `read_ahead`, another thread fetches the
        next page meanwhile.
        """
        pages = self._pages(region, after, limit)
        for captures, end in _one_ahead(pages) if read_ahead else pages:
            opened = Page([_capture(capture) for capture in captures], end)
            loop, open_pages = (self, region, object()), _this_thread.open_pages
            open_pages[loop] = opened
            try:
                yield opened
            finally:
                del open_pages[loop]

    def _pages(self, region: str, after: str | None, limit: int) -> Iterator[_RawPage]:
        path, end = _path("regions", region, "captures"), None
        while True:
            cursor = {} if after is None else {"after": after}
            query = urlencode({"limit": limit, "encoding": "base64"} | cursor)
            page = self._http.call("GET", f"{path}?{query}")
            if not page["captures"]:
                return
            after = str(page["next"])
            yield page["captures"], after
            if end is None:
                # A busy feed never gives an empty page, so ask where it ends. That reads nothing.
                query = urlencode({"limit": 1, "skip": 2**64 - 1, "after": after})
                end = _position(self._http.call("GET", f"{path}?{query}")["next"])
            if _position(after) >= end:
                return

    def promote(
        self,
        region: str,
        ids: str | Capture | Iterable[str] | Iterable[Capture | tuple[str, str]],
        *,
        cursor: str | None = None,
    ) -> Promoted:
        """Make records of up to 10,000 held captures, except those that were deleted meanwhile.

        Give captures of the feed, or pairs of an id and an order: each is promoted or skipped.
        Bare ids of the page that this thread's loop over `captures` is at mean that page's
        captures. Other bare ids mean their last captures before the `cursor`. With no cursor, it
        skips an id that has had more than one capture.
        """
        ids, orders = _ids_and_orders(ids)
        if orders:
            return self._promote(region, captures=_named(ids, orders))
        page = self._open_page(region, ids, cursor)
        if page is None:
            return self._promote(region, ids=ids, **({} if cursor is None else {"cursor": cursor}))
        on_page = {capture.id: capture.order for capture in page.captures}
        if all(on_page.values()):
            try:
                return self._promote(region, captures=_named(ids, map(on_page.get, ids)))
            except InvalidError as error:
                # During an upgrade, the region's writer may be a node of 0.4.0.
                if "unknown field `captures`" not in str(error):
                    raise
        return self._promote(region, ids=ids, cursor=page.next)

    def _open_page(self, region: str, ids: list[str], cursor: str | None) -> Page | None:
        """The one page that this thread's loops are at, with these ids and any such cursor."""
        pages = {
            page.next: page
            for loop, page in _this_thread.open_pages.copy().items()
            if loop[:2] == (self, region)
            and cursor in (None, page.next)
            and {capture.id for capture in page.captures}.issuperset(ids)
        }
        return pages.popitem()[1] if len(pages) == 1 else None

    def _promote(self, region: str, **fields: object) -> Promoted:
        answer = self._http.call("POST", _path("regions", region, "promote"), **fields)
        return Promoted(answer["version"], answer["promoted"], answer["skipped"])

    # `writes`: Off by default, as it searches all of the kept log, where a state needs only the
    # newest write. Turn it on to see the captures that have lost. See journal/naming-a-capture.md.
    def lookup(
        self, region: str, ids: str | Iterable[str], *, writes: bool = False
    ) -> list[IdReport]:
        """What has become of up to 10,000 ids, each once and in order. A read-only key will do."""
        path = _path("regions", region, "captures", "lookup") + "?encoding=base64"
        answer = self._http.call_for("ids", "POST", path, ids=as_names(ids), writes=writes)
        return [_id_report(fields) for fields in answer["ids"]]

    def conflicts(self, region: str) -> list[OpenConflict]:
        """Those that no later write has settled. `lookup` with `writes` shows both sides."""
        found: list[OpenConflict] = []
        query = ""
        while True:
            page = self._http.call("GET", _path("regions", region, "conflicts") + query)
            found += [OpenConflict(one["id"], _time(one["time"])) for one in page["conflicts"]]
            if page["next"] is None:
                return found
            query = "?" + urlencode({"after": page["next"]})

    def ack(self, region: str, cursor: str) -> None:
        """Let the captures before a page's `next` expire, once they have passed their retention."""
        self._http.write("POST", _path("regions", region, "captures", "ack"), cursor=cursor)

    def put_file(self, region: str, data: bytes | bytearray | memoryview) -> str:
        """Store a file of up to 32 MiB for the region's tablets, and return its name."""
        body = as_bytes(data)
        if len(body) > _MAX_FILE_BYTES:
            raise InvalidError(f"the file has {len(body)} bytes, which is over 32 MiB")
        name = file_name(body)
        if self._http.call_with("POST", _path("regions", region, "files"), body) != {"name": name}:
            raise CloudError(f"the file {name} was altered on its way")
        return name

    def file(self, region: str, name: str) -> bytes:
        """A file, shared or not. It raises `NotFoundError` until its tablet has sent it."""
        if not re.fullmatch("[0-9a-f]{64}", name):
            raise InvalidError(f"{name[:80]!r} is no file's name")
        data = self._http.download(_path("regions", region, "files", name))
        if file_name(data) != name:
            raise CloudError(f"the file {name} was altered on its way")
        return data

    def share_files(self, region: str, names: str | Iterable[str]) -> SharedFiles:
        """Let the region's tablets read files that one of them has sent."""
        path, outcome = _path("regions", region, "files", "share"), SharedFiles([], [])
        for some in _batches_of_files(names):
            answer = self._http.call_for("shared", "POST", path, names=some)
            outcome.shared.extend(answer["shared"])
            outcome.missing.extend(answer["missing"])
        return outcome

    def files(self, region: str) -> Iterator[FileInfo]:
        """The region's files, by name. They are fetched a page at a time."""
        query: dict[str, object] = {"limit": _FILES_PAGE}
        while query.get("after", "") is not None:
            path = f"{_path('regions', region, 'files')}?{urlencode(query)}"
            page = self._http.call_for("files", "GET", path)
            for one in page["files"]:
                yield FileInfo(one["name"], one["bytes"], _time(one["time"]), one["shared"])
            query["after"] = page["next"]

    # `keep_shared` and `dry_run`: crates/admin/src/files.rs says why they are off by default.
    def delete_files(
        self,
        region: str,
        names: str | Iterable[str] | None = None,
        *,
        older_than: timedelta | None = None,
        before: datetime | None = None,
        keep_shared: bool = False,
        dry_run: bool = False,
    ) -> int:
        """Delete files by their `names`, or all that are `older_than` an age, and return how many.

        Ages go by the store's clock. `before` gives a time in place of an age.
        """
        if sum(given is not None for given in (names, older_than, before)) != 1:
            raise InvalidError("give either names, older_than or before")
        asked: list[dict[str, object]] = []
        if names is not None:
            asked += [{"names": some} for some in _batches_of_files(names)]
        if older_than is not None:
            asked.append({"older_than_s": math.ceil(older_than.total_seconds()), "paged": True})
        if before is not None:
            # A pandas.Timestamp has an `astimezone` of its own.
            zoned = datetime.combine(before.date(), before.timetz()).astimezone()
            asked.append({"before": zoned.isoformat(), "paged": True})
        path, deleted = _path("regions", region, "files", "delete"), 0
        while asked:
            which = asked.pop(0)
            page = self._http.call_for(
                "deleted", "POST", path, keep_shared=keep_shared, dry_run=dry_run, **which
            )
            deleted += page["deleted"]
            if page.get("next"):
                asked.append(which | {"after": page["next"]})
        return deleted

    def export(self, region: str, file: str | os.PathLike[str], *, vectors: bool = True) -> None:
        """Write every record of a region as JSON Lines. The file is whole, or is not made.

        Without `vectors` it has only ids and payloads. A name of another format is refused.
        """
        if _OTHER_FORMATS.fullmatch(Path(file).suffix.lower()):
            raise InvalidError(
                f"{file} would get plain JSON Lines: end the name in .jsonl, or use "
                "`cellsync export` for Parquet or gzip"
            )
        path = _path("regions", region, "export") + ("" if vectors else "?vectors=false")
        with _whole_file(file) as out:
            if not save_stream(self._http.stream(path), out):
                raise CloudError("the export broke off")

    def bundle(self, region: str, file: str | os.PathLike[str]) -> None:
        """Write a file that seeds a tablet. A download that is cut goes on from there."""
        path = _path("regions", region, "bundle")
        with _whole_file(file) as out:
            response, fruitless = self._http.stream(path), 0
            version, layout = map(response.headers.get, (_VERSION, LAYOUT))
            while [*map(response.headers.get, (_VERSION, LAYOUT))] == [version, layout]:
                before = out.tell()
                if save_stream(response, out):
                    return
                fruitless = 0 if out.tell() > before else fruitless + 1
                if version is None or fruitless > _FRUITLESS_RESUMES:
                    break
                time.sleep(2**fruitless // 2)
                response = self._http.stream(f"{path}?version={version}&offset={out.tell()}")
            response.close()
            raise CloudError("the bundle broke off")

    # `replace`: Off by default, so that a mistyped name can't lock a working tablet out. It gives
    # the name a new token and keeps its pending captures; no gain was measured. Turn it on for a
    # tablet that was revoked or has lost its token. See journal/bugs/new-token-after-a-wipe.md.
    def enroll(
        self,
        name: str,
        regions: str | Iterable[str],
        *,
        replace: bool = False,
        first: Mapping[str, Any] | None = None,
    ) -> str:
        """Return a device's token. It writes to its first region.

        The records that match the filter `first` are downloaded before the rest.
        """
        options = {} if first is None else {"first": first}
        device = {"name": name, "regions": as_regions(regions), "replace": replace, **options}
        return str(self._http.call("POST", "devices", devices=[device])["tokens"][0])

    def enroll_many(
        self,
        devices: Roster,
        *,
        request_key: str,
        replace: bool = False,
        first: Mapping[str, Any] | None = None,
    ) -> dict[str, str]:
        """Enrol any number of devices, as `enroll` does one, and return their tokens by name.

        `devices` maps names to regions, or lists such pairs. `request_key` is any text that names
        this job. If the call fails or its result is lost, repeat it with the same arguments and
        admin key within seven days: it returns the same tokens, and enrols the rest.
        """
        if not request_key:
            raise InvalidError("request_key must not be empty")
        key = hashlib.sha256(request_key.encode()).hexdigest()  # A header can't hold every text.
        tokens: dict[str, str] = {}
        for names, body in enrolment_requests(devices, replace, first):
            try:
                answer = self._http.call_as(key, "POST", "devices", body)
            except Error as error:
                if not tokens:
                    raise
                # A refusal's own class would say that nothing has changed.
                raise CloudError(
                    f"{error}. The first {len(tokens)} devices are enrolled: for their tokens, "
                    "repeat the call with those unchanged, and the same request_key"
                ) from error
            tokens.update(zip(names, answer["tokens"], strict=True))
        return tokens

    def reassign(
        self,
        name: str,
        regions: str | Iterable[str],
        *,
        drop_first: bool = False,
        first: Mapping[str, Any] | None = None,
    ) -> None:
        """Give a device other regions. With `drop_first`, it erases the old ones beforehand.

        A new region's records that match the filter `first` are downloaded before the rest.
        """
        options: dict[str, Any] = {} if first is None else {"first": first}
        if drop_first:
            options["drop_first"] = True
        self._http.write("PUT", _path("devices", name), regions=as_regions(regions), **options)

    # `wipe`: Off by default, as the tablet must download everything again if it returns to use. It
    # takes the records off a tablet, which is no gain to measure. Turn it on for one that is lost
    # or stolen. See journal/bugs/wipe-misses-old-tokens.md.
    def revoke(self, name: str, *, wipe: bool = False) -> None:
        """End a device's token. With `wipe`, it also erases all but its unconfirmed captures."""
        answer = self._http.write("DELETE", _path("devices", name) + ("?wipe=true" if wipe else ""))
        if "warning" in answer:
            warnings.warn(answer["warning"], RuntimeWarning, stacklevel=2)

    def device(self, name: str) -> dict[str, Any]:
        """One device's line of the status."""
        return self._http.call_for("regions", "GET", _path("devices", name))

    # `read_only`: Off by default, as most keys are made to write. It limits the harm of a leaked
    # key, which is no gain to measure. Turn it on for dashboards and metrics. It has no journal
    # entry. `reviewer` is the same for review tools. See journal/the-back-office.md.
    def create_key(
        self, name: str | None = None, *, read_only: bool = False, reviewer: bool = False
    ) -> str:
        """Return a new key, which can't be shown again. The audit shows its `name`.

        A `reviewer` can read, promote, acknowledge and share files, and change nothing else.
        """
        if read_only and reviewer:
            raise InvalidError("a key is either read_only or a reviewer's")
        named = {} if name is None else {"name": name}
        role = "read_only" if read_only else "reviewer" if reviewer else "admin"
        return str(self._http.call("POST", "keys", role=role, **named)["key"])

    def list_keys(self) -> list[dict[str, Any]]:
        """The keys that work, each with its `id`, `name` and `role`."""
        return list(self._http.call("GET", "keys")["keys"])

    def revoke_key(self, id_or_name: str) -> None:
        self._http.write("DELETE", _path("keys", id_or_name))

    def audit(self, after: str | None = None) -> Iterator[AuditPage]:
        """Each admin write once, a page at a time, until the present."""
        while True:
            query = urlencode({"limit": _AUDIT_PAGE, "after": after or ""})
            page = self._http.call("GET", f"audit?{query}")
            if not page["entries"]:
                return
            after = str(page["next"])
            entries = [entry | {"time": _time(entry["time"])} for entry in page["entries"]]
            yield AuditPage(entries, after)
            if len(page["entries"]) < _AUDIT_PAGE:
                return

    def retrain(self) -> dict[str, Any]:
        """Train a new epoch. `outcome` says whether every region has published it, or why not."""
        return self._http.call_for("outcome", "POST", "retrain")

    def restore(self, *, accept_loss: bool = False, drill: bool = False) -> dict[str, int]:
        """Restore a store that was put back from a backup, and return each region's new version.

        What was revoked or deleted after the backup is undone, so this needs `accept_loss`, or else
        `drill`, which revokes every token. Only `cellsync restore --lost-store` loses nothing.
        """
        answer = self._http.call("POST", "restore", accept_loss=accept_loss, drill=drill)
        return dict(answer["versions"])

    def status(self) -> dict[str, Any]:
        """Nodes, regions, epochs and devices."""
        return self._http.call_for("nodes", "GET", "status")

    def _change(self, region: str, kind: str, items: bytes, since: int | None) -> Written:
        condition = b"" if since is None else b',"unless_written_since":%d' % since
        body = b'{"%b":%b%b}' % (kind.encode(), items, condition)
        answer = self._http.call_with("POST", _path("regions", region, "changes"), body)
        written = Written(answer["version"])
        written.left_out = answer.get("left_out", [])
        return written


def _query(
    query: ArrayLike | None, like: str | Mapping[str, str | None] | None, **others: Any
) -> dict[str, Any]:
    """The body of a search, without the fields that are `None`."""
    fields = others | {
        "vector": None if query is None else as_vector(query).tolist(),
        "like": {"id": like} if isinstance(like, str) else like,
    }
    return {name: value for name, value in fields.items() if value is not None}


def _path(*segments: str) -> str:
    # The dots too, or the ids "." and ".." would be taken for steps in the path.
    return "/".join(quote(segment, safe="").replace(".", "%2E") for segment in segments)


def _batches_of_files(names: str | Iterable[str]) -> list[list[str]]:
    distinct = list(dict.fromkeys(as_names(names)))
    return [distinct[at : at + _MAX_FILE_NAMES] for at in range(0, len(distinct), _MAX_FILE_NAMES)]


def _position(cursor: str) -> int:
    """How many captures are before a cursor."""
    return int(cursor.partition("-")[0])


def _one_ahead(pages: Iterator[_RawPage]) -> Iterator[_RawPage]:
    coming = _fetch_next(pages)
    while (page := coming.result()) is not None:
        coming = _fetch_next(pages)
        yield page


def _fetch_next(pages: Iterator[_RawPage]) -> Future[_RawPage | None]:
    coming: Future[_RawPage | None] = Future()

    def fetch() -> None:
        try:
            coming.set_result(next(pages, None))
        except BaseException as error:
            coming.set_exception(error)

    # An executor's thread is joined at exit, so a silent node would hold up Ctrl-C.
    threading.Thread(target=fetch, daemon=True).start()
    return coming


def _ids_and_orders(given: str | Iterable[Any]) -> tuple[list[str], list[str]]:
    """The ids that are to be promoted, and an order for each or for none."""
    items: list[Any] = [given] if isinstance(given, Capture) else as_names(given)
    pairs = [(item.id, item.order) if isinstance(item, Capture) else item for item in items]
    pairs = [pair if isinstance(pair, tuple) and len(pair) == 2 else (pair, None) for pair in pairs]
    orders = [order for _, order in pairs if order is not None]
    if 0 < len(orders) < len(pairs):
        raise InvalidError("give an order for each id, or for none")
    return [id for id, _ in pairs], orders


def _named(ids: list[str], orders: Iterable[str | None]) -> list[dict[str, str | None]]:
    return [{"id": id, "order": order} for id, order in zip(ids, orders, strict=True)]


def _capture(fields: Mapping[str, Any]) -> Capture:
    capture = Capture(fields["id"], _vector(fields["vector"]), fields["payload"])
    capture.time, capture.order = _time(fields["time"]), fields.get("order")
    return capture


def _id_report(fields: Mapping[str, Any]) -> IdReport:
    writes = [*map(_kept_write, fields["writes"])] if "writes" in fields else None
    return IdReport(fields["id"], fields["state"], *_content(fields), writes)


def _kept_write(fields: Mapping[str, Any]) -> KeptWrite:
    return KeptWrite(fields["kind"], _time(fields["time"]), *_content(fields))


def _content(fields: Mapping[str, Any]) -> tuple[str | None, NDArray[np.float32] | None, Any]:
    vector = None if fields["vector"] is None else _vector(fields["vector"])
    return fields["order"], vector, fields["payload"]


def _vector(text: str) -> NDArray[np.float32]:
    return np.frombuffer(base64.b64decode(text), "<f4").astype(np.float32)


def _time(text: str) -> datetime:
    # Python 3.10 doesn't read the Z.
    return datetime.fromisoformat(text.replace("Z", "+00:00"))


def _output_path(given: Path) -> Path:
    """The file that `given` names or links to. A rename would replace a link or a pipe."""
    with suppress(FileNotFoundError):
        if not stat.S_ISREG(given.stat().st_mode):
            raise InvalidError(f"cannot write {given}: it is not a regular file")
    path = given
    while not any(map(path.parent.resolve().is_relative_to, ("/proc", "/dev/fd"))):
        if not path.is_symlink():
            return path
        path = path.parent / path.readlink()
    raise InvalidError(f"cannot write {given}: it stands for an open descriptor")


@contextmanager
def _whole_file(file: str | os.PathLike[str]) -> Iterator[IO[bytes]]:
    """A temporary file that takes the place of `file` only if the block succeeds."""
    path = _output_path(Path(file))
    with tempfile.TemporaryDirectory(prefix=".cellsync", dir=path.parent) as folder:
        draft = Path(folder, path.name)
        draft.touch(0o600)
        with draft.open("wb") as out:
            yield out
            out.flush()
            os.fsync(out.fileno())
        draft.replace(path)
