import builtins
from collections.abc import Callable, Iterable, Mapping, Sequence
from os import PathLike
from threading import Event
from typing import Any, Final, Literal, TypeAlias, final

import numpy as np
from numpy.typing import ArrayLike, NDArray
from typing_extensions import Self

__all__ = [
    "VERSION",
    "Conflict",
    "Counted",
    "Device",
    "Exported",
    "Found",
    "Page",
    "Progress",
    "Record",
    "Status",
    "file_name",
]

_Path: TypeAlias = str | PathLike[str]

VERSION: Final[str]

def file_name(data: bytes | bytearray | memoryview) -> str:
    """The name that a file with these bytes has: their BLAKE3 hash, in hexadecimal."""

@final
class Device:
    """A tablet's index, in one folder. Threads may share it, and every call releases the GIL."""

    @staticmethod
    def open(
        folder: _Path,
        *,
        cloud: str | Iterable[str] | None = None,
        token: str | None = None,
        auto_sync: bool = True,
        dim: int | None = None,
        metric: Literal["cosine", "l2", "dot"] | None = None,
        model: str | None = None,
        seed: _Path | Sequence[_Path] | None = None,
        seed_progress: Callable[[Progress], object] | None = None,
        ca: _Path | None = None,
        plain_http: bool = False,
        file_cache_bytes: int | None = None,
    ) -> Device:
        """Open a folder: with a `token` as a device that syncs, or with a `dim` as a plain index.

        With a token, `dim`, `metric` and `model` are only checked. `seed` is a file from
        `cellsync bundle`, or several, and `seed_progress` is called as each is installed. `ca` is a
        PEM file to trust instead of the system's authorities. `plain_http` allows `http://` beyond
        loopback.
        """

    def search(
        self,
        query: ArrayLike | None = None,
        k: int = 10,
        *,
        text: str | None = None,
        like: str | Mapping[str, str | None] | None = None,
        group_by: str | None = None,
        after: str | None = None,
        filter: Mapping[str, Any] | None = None,
        region: str | None = None,
        own_captures: bool = False,
    ) -> Found:
        """The `k` nearest records, up to 1,000. It never waits on the network.

        `text` finds words and codes in payloads, with a `query` or without.

        `like` is an id, or `{"id": ID, "region": R}`. That record's vector is then the query, and
        the record is left out. `group_by` gives only the best hit for each value of a field. For
        the next page, repeat the call with the answer's `next` as `after`.

        A filter is `{"FIELD": VALUE or [VALUES] or {"gte": N, "lt": N}}`, or any other form in
        docs/filters.md. `region` or `own_captures` limits the search to that part of the device.
        """

    def count(
        self,
        filter: Mapping[str, Any] | None = None,
        *,
        by: str | None = None,
        region: str | None = None,
        own_captures: bool = False,
    ) -> Counted:
        """Count exactly the records that match, and those with each value of the field `by`."""

    def list(
        self,
        filter: Mapping[str, Any] | None = None,
        *,
        limit: int = 100,
        after: str | None = None,
        region: str | None = None,
        own_captures: bool = False,
        pending: bool = False,
    ) -> Page:
        """A page of up to 10,000 records that match, in an order that never changes.

        Give its `next` as `after` until a page is empty. `pending` keeps to the captures that the
        cloud has yet to confirm.
        """

    @staticmethod
    def export(folder: _Path, out: _Path) -> Exported:
        """Write a closed folder's captures as JSON Lines, which `cellsync import` reads."""

    def add(
        self,
        vectors: ArrayLike,
        payloads: Iterable[Any] | None = None,
        keys: Iterable[str | None] | None = None,
    ) -> builtins.list[str]:
        """Save all the vectors or none, and return their ids once they are durable.

        An id is `DEVICE/KEY`. Give keys to make the call safe to retry.
        """

    def delete(self, ids: str | Iterable[str]) -> None:
        """Delete this device's own captures, and return once that is durable."""

    def get(self, id: str, *, region: str | None = None) -> Record | None: ...
    def put_file(self, data: bytes | bytearray | memoryview) -> str:
        """Save a file of up to 256 KiB durably, and return its name for a payload to mention.

        It stays until the cloud has confirmed it, and then moves to the cache.
        """

    def file(self, name: str) -> bytes | None:
        """A file, if the device has it and it is sound. It never waits on the network."""

    def want_files(self, names: str | Iterable[str]) -> None:
        """Have files fetched once the link is free, before those of earlier calls.

        Up to 10,000 names stay wanted, through restarts too. The cache takes `file_cache_bytes` of
        `open`, or else 1 GiB.
        """

    def status(self) -> Status: ...
    def sync(
        self,
        timeout_s: float | None = 600.0,
        *,
        max_bytes: int | None = None,
        progress: Callable[[Progress], object] | None = None,
        cancel: Event | None = None,
        files: bool = False,
    ) -> Status:
        """Return once every earlier add is confirmed and the cloud's writes are searchable.

        It retries through cuts. When it runs out of time or bytes, or `cancel` is set, it raises
        and keeps what it has done. `progress` is called on the calling thread. With `files` it
        goes on until every file is confirmed, and every wanted one has been asked for.
        """

    def seed(
        self,
        bundle: _Path,
        *,
        progress: Callable[[Progress], object] | None = None,
        cancel: Event | None = None,
    ) -> Status:
        """Install a file from `cellsync bundle`, while searches, adds and uploads go on.

        If its region isn't the device's, it first asks the cloud whether the device has moved.
        `cancel`, closing or a wipe makes it raise, and the next call goes on from there.
        """

    def close(self) -> None:
        """Stop background work and free the folder. Nothing is lost without it."""

    @property
    def dim(self) -> int: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...

@final
class Found:
    """The answer to a search, best first."""

    @property
    def ids(self) -> list[str]: ...
    @property
    def regions(self) -> list[str]: ...
    @property
    def scores(self) -> NDArray[np.float32]:
        """Cosine similarities, dot products or squared distances. With `text`, relevances."""

    @property
    def payloads(self) -> list[Any]: ...
    @property
    def next(self) -> str:
        """What to give as `after` for the next page."""

    @property
    def versions(self) -> dict[str, int]:
        """The version searched, of each region whose first download is complete."""

    @property
    def complete(self) -> bool:
        """False during a first download or a repair, when records may be missing."""

    @property
    def took_us(self) -> int: ...
    def __len__(self) -> int: ...

@final
class Record:
    id: Final[str]
    region: Final[str]
    payload: Final[Any]
    vector: Final[NDArray[np.float32] | None]
    """As given, for this device's own captures. Of other records it holds only codes."""

@final
class Page:
    records: Final[list[Record]]
    """Without their vectors. It is empty at the end."""
    next: Final[str]

@final
class Counted:
    count: Final[int]
    groups: Final[list[tuple[Any, int]]]
    """Each value of the field `by` with its count, largest first."""
    versions: Final[dict[str, int]]
    complete: Final[bool]

@final
class Exported:
    captures: Final[int]
    damage: Final[list[str]]
    """Describes whatever couldn't be read, and so is left out."""

@final
class Conflict:
    id: Final[str]
    region: Final[str]
    has_lost: Final[bool]
    """Whether the write that the device didn't know of has won."""

@final
class Status:
    versions: Final[dict[str, int]]
    epochs: Final[dict[str, int]]
    count: Final[int]
    """How many records a search covers, local captures included."""
    pending: Final[int]
    """Local writes that the cloud has yet to confirm."""
    pending_files: Final[int]
    """Files that the cloud has yet to confirm."""
    wanted_files: Final[int]
    """Files that were asked for, and have yet to arrive."""
    complete: Final[bool]
    busy: Final[bool]
    """Whether upkeep has work left. Searches are right meanwhile."""
    last_error: Final[str | None]
    device: Final[str]
    regions: Final[list[str]]
    refused: Final[dict[str, str]]
    """The ids that the cloud will never take, each with its reason."""
    damage: Final[list[str]]
    conflicts: Final[list[Conflict]]
    """Its writes that have met one which it didn't know of, until it writes their ids again."""
    overruled_writes: Final[int]
    """How many of the device's writes have lost to a write that it didn't know of."""
    clock_ahead_ms: Final[int]
    """How far the clock that orders its writes is ahead of its calendar, in milliseconds."""
    estimated_recall: Final[float | None]
    last_sync_ms: Final[int | None]
    """When every region was last seen to be in step, in milliseconds since 1970."""
    revoked: Final[bool]
    wiped: Final[bool]
    can_flush: Final[bool]
    """False if the disk is mounted so that a power loss may undo saved adds."""
    sent_bytes: Final[int]
    received_bytes: Final[int]

@final
class Progress:
    sent_bytes: Final[int]
    received_bytes: Final[int]
    pending: Final[int]
    count: Final[int]
    target_count: Final[int]
    """How many records there will be after the downloads under way."""
