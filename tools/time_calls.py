"""Times each call that a user waits for, through the CLI, Python and HTTP, on a real cloud.

It needs `cellsync` on the PATH and the Python package. It prints a table of p50 / p99. Given a
tablet's folder instead of vectors, it times the tablet's calls alone, on copies. The Rust rows are
the times that searches report; the device crate's `tablet` example times adds from Rust.
"""

import argparse
import itertools
import json
import os
import secrets
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import numpy as np
from numpy.typing import NDArray

import cellsync

Item = TypeVar("Item")
Floats = NDArray[np.float32]
Calls = dict[str, list[dict[str, Any]]]

KEY = secrets.token_hex()
HIT_COUNTS = (1, 10, 100, 1000)
BATCHES = {1: 300, 1000: 10}
"""How many adds of each size are timed."""
CLI_RUNS = 30
COUNTS = 100


def report(call: str, interface: str, microseconds: Iterable[float]) -> None:
    p50, p99 = np.percentile(list(microseconds), [50, 99])
    print(f"| {call} | {interface} | {p50:,.0f} / {p99:,.0f} µs |", flush=True)


def timed(
    call: str, interface: str, work: Callable[[Item], Any], items: Iterable[Item]
) -> list[Any]:
    times, answers = [], []
    for item in items:
        start = time.perf_counter_ns()
        answers.append(work(item))
        times.append((time.perf_counter_ns() - start) / 1000)
    report(call, interface, times)
    return answers


@contextmanager
def stage(call: str, interface: str) -> Iterator[None]:
    start = time.perf_counter()
    yield
    print(f"| {call} | {interface} | {time.perf_counter() - start:.2f} s |", flush=True)


@contextmanager
def server(*arguments: str | Path) -> Iterator[str]:
    with subprocess.Popen(["cellsync", *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield process.stdout.readline().strip()
        finally:
            process.terminate()


def run(*arguments: str | Path) -> str:
    return subprocess.check_output(["cellsync", *arguments], text=True).strip()


class Connection:
    """As little of an HTTP client as there can be, so that the time is the server's."""

    def __init__(self, url: str) -> None:
        address = urlsplit(url)
        self.socket = socket.create_connection((address.hostname, address.port or 80))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")

    def send(self, request: bytes) -> bytes:
        self.socket.sendall(request)
        status, length = self.reader.readline(), 0
        while (line := self.reader.readline()) != b"\r\n":
            if line.startswith(b"content-length:"):
                length = int(line[15:])
        body = self.reader.read(length)
        if b" 200 " not in status:
            raise RuntimeError(body.decode())
        return body


def post(path: str, **fields: object) -> bytes:
    body = json.dumps(fields)
    headers = f"Host: tablet\r\nAuthorization: Bearer {KEY}\r\nContent-Length: {len(body)}"
    return f"POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


def as_body(query: Floats | None = None, **others: object) -> dict[str, object]:
    return others if query is None else {"vector": query.tolist(), **others}


def batches(queries: Floats) -> Iterator[tuple[int, list[Floats]]]:
    rng = np.random.default_rng(1)
    for size, count in BATCHES.items():
        chosen = (queries[rng.integers(len(queries), size=size)] for _ in range(count))
        yield size, [rows * rng.uniform(0.5, 1.5, rows.shape).astype(np.float32) for rows in chosen]


def other_calls(device: cellsync.Device, queries: Floats, fields: list[str]) -> Calls:
    """Pages, groups, similar records and counts, as the arguments of Python's calls."""
    calls: Calls = {
        "search, page 5": [{"query": q, "after": device.search(q, k=40).next} for q in queries],
        "search, like": [{"like": {"id": device.search(q).ids[0]}} for q in queries],
    }
    for field in fields:
        calls[f"search, group_by {field}"] = [{"query": q, "group_by": field} for q in queries]
        calls[f"count, by {field}"] = [{"by": field}] * COUNTS
    return calls


def through_python(device: cellsync.Device, queries: Floats, others: Calls) -> None:
    for query in queries:  # The first read of each page costs a fault.
        device.search(query)
    for k in HIT_COUNTS:
        call = f"search, k = {k}"
        answers = timed(call, "Python", partial(device.search, k=k), queries)
        report(call, "Rust", (found.took_us for found in answers))
    for call, requests in others.items():
        ready = [partial(getattr(device, call.split(",")[0]), **request) for request in requests]
        answers = timed(call, "Python", lambda work: work(), ready)
        if call.startswith("search"):
            report(call, "Rust", (found.took_us for found in answers))
    for size, adds in batches(queries):
        ids = timed(f"add {size}", "Python", device.add, adds)
        timed(f"delete {size}", "Python", device.delete, ids)


def through_http(url: str, queries: Floats, others: Calls) -> None:
    send = Connection(url).send
    for query in queries.tolist():
        send(post("/v1/search", vector=query))
    for k in HIT_COUNTS:
        searches = [post("/v1/search", vector=query, k=k) for query in queries.tolist()]
        answers = timed(f"search, k = {k}", "HTTP", send, searches)
        report(f"search, k = {k}", "Rust behind HTTP", (json.loads(a)["took_us"] for a in answers))
    for call, requests in others.items():
        path = f"/v1/{call.split(',')[0]}"
        timed(call, "HTTP", send, [post(path, **as_body(**request)) for request in requests])
    for size, adds in batches(queries):
        posts = [post("/v1/add", records=[{"vector": v} for v in rows.tolist()]) for rows in adds]
        answers = timed(f"add {size}", "HTTP", send, posts)
        timed(
            f"delete {size}", "HTTP", send, [post("/v1/delete", **json.loads(a)) for a in answers]
        )


def through_cli(queries: Floats, scratch: Path) -> None:
    """The CLI adds only to the cloud."""
    first_ids = itertools.count(10**9, max(BATCHES))
    for size, adds in batches(queries):
        files = [scratch / f"{number}.npy" for number in range(min(len(adds), CLI_RUNS))]
        for file, rows in zip(files, adds, strict=False):
            np.save(file, rows)
        commands = [("--region=north", f"--first-id={next(first_ids)}", file) for file in files]
        timed(f"import {size}", "CLI", lambda command: run("import", *command), commands)


def download(base: Path, queries: Floats, folder: Path) -> None:
    """Import `base` into a new cloud, and sync a tablet in `folder` with it."""
    with (
        tempfile.TemporaryDirectory() as scratch,
        server("cluster", "--dir", scratch, "--nodes", "1") as url,
    ):
        os.environ["CELLSYNC_URL"] = url
        with stage("import", "CLI"):
            run("import", "--region", "north", base)
        token = os.environ["CELLSYNC_TOKEN"] = run("enroll", "tablet", "--region", "north")
        with cellsync.Device.open(folder, cloud=url, token=token, auto_sync=False) as device:
            with stage("first download", "Python"):
                device.sync(None)
            with stage("upkeep after it", "Python"):
                while device.status().busy:
                    time.sleep(0.01)
            timed("sync with nothing to do", "Python", device.sync, [60.0] * 100)
        through_cli(queries, Path(scratch))
        with stage("retrain", "CLI"):
            run("retrain")


@contextmanager
def copy_of(tablet: Path) -> Iterator[Path]:
    """Each interface starts from the same index, with none of another's adds."""
    with tempfile.TemporaryDirectory() as scratch:
        copy = shutil.copytree(tablet, Path(scratch, "tablet"))
        os.sync()
        yield copy


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base", type=Path, help="a .npy file to import, or a tablet's folder")
    parser.add_argument("queries", type=Path, help="a .npy file of float32")
    parser.add_argument("--field", action="append", default=[], help="to group and count by")
    args = parser.parse_args()
    queries = np.load(args.queries)
    os.environ.update(CELLSYNC_ADMIN_KEY=KEY, CELLSYNC_LOCAL_KEY=KEY)
    print("| Call | Through | p50 / p99 |\n| --- | --- | --- |")
    with tempfile.TemporaryDirectory() as scratch:
        tablet = args.base if args.base.is_dir() else Path(scratch, "tablet")
        if not args.base.is_dir():
            download(args.base, queries, tablet)
        with copy_of(tablet) as folder:
            with stage("open to first answer", "Python"):
                device = cellsync.Device.open(folder, auto_sync=False)
                device.search(queries[0])
            with device:
                others = other_calls(device, queries, args.field)
                through_python(device, queries, others)
        with (
            copy_of(tablet) as folder,
            server("device", "--dir", folder, "--listen", "127.0.0.1:0", "--manual-sync") as url,
        ):
            through_http(url, queries, others)


if __name__ == "__main__":
    main()
