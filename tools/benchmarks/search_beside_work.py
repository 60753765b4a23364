"""Times the searches of a `cellsync device` beside heavy work. It needs no package.

`trials work` has harder queries and more figures, but can't run another release's program. Here
each query has ten records planted near it, and recall is the share of hits that are those.
"""

from __future__ import annotations

import http.client
import json
import os
import random
import secrets
import subprocess
import sys
import tempfile
import time
from array import array
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DIM, TOPICS, QUERIES, TOP = 384, 1000, 2000, 10
GAP_S = 0.01
KEY = secrets.token_hex()
SEARCH_THREADS = ("cellsync-http", "cellsync-search")
SEVEN_BITS = bytes(byte & 127 for byte in range(256))
SIGNED = bytes((byte - 127) % 256 for byte in range(256))


def write_vectors(path: Path, count: int) -> list[list[int]]:
    """Writes round clusters as an .npy file, and returns the queries."""
    draw = random.Random(1)

    def noise(length: int) -> bytes:
        return draw.randbytes(length).translate(SEVEN_BITS)

    def plus(a: bytes, b: bytes) -> bytes:
        whole = int.from_bytes(a, "little") + int.from_bytes(b, "little")
        return whole.to_bytes(DIM, "little").translate(SIGNED)

    topics = [noise(DIM) for _ in range(TOPICS)]
    queries = [(draw.choice(topics), noise(DIM)) for _ in range(QUERIES)]
    head = f"{{'descr': '|i1', 'fortran_order': False, 'shape': ({count}, {DIM})}}".ljust(117)
    with path.open("wb") as file:
        file.write(b"\x93NUMPY\x01\x00\x76\x00" + head.encode() + b"\n")
        for topic, own in queries:
            file.writelines(plus(topic, own[: DIM // 2] + noise(DIM // 2)) for _ in range(TOP))
        file.writelines(plus(draw.choice(topics), noise(DIM)) for _ in range(count - QUERIES * TOP))
    return [array("b", plus(*query)).tolist() for query in queries]


@contextmanager
def memory_cap(megabytes: int) -> Iterator[Path]:
    """A child of this process's own memory cgroup."""
    groups = dict(
        line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines()
    )
    own, limit = (
        (f"memory{groups['memory']}", "memory.limit_in_bytes")
        if "memory" in groups
        else (groups[""][1:], "memory.max")
    )
    group = Path("/sys/fs/cgroup", own, f"cellsync-{os.getpid()}")
    group.mkdir()
    try:
        (group / limit).write_text(str(megabytes * 1_000_000))
        yield group
    finally:
        group.rmdir()


@dataclass(frozen=True)
class Server:
    url: str
    pid: int

    def connect(self) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.url.removeprefix("http://"), timeout=900)

    def call(
        self, path: str, body: Any = None, on: http.client.HTTPConnection | None = None
    ) -> Any:
        link = on or self.connect()
        headers = {"authorization": f"Bearer {KEY}", "content-type": "application/json"}
        text = None if body is None else json.dumps(body).encode()
        link.request("POST" if text else "GET", f"/v1/{path}", text, headers)
        reply = link.getresponse()
        if reply.status != 200:
            sys.exit(f"{path} failed: {reply.read()!r}")
        return json.load(reply)

    def settle(self) -> None:
        while self.call("status")["busy"]:
            time.sleep(0.1)

    def pages(self) -> int:
        """How many pages its searches have read from the disk."""
        total = 0
        for thread in Path(f"/proc/{self.pid}/task").iterdir():
            with suppress(OSError):  # it may have ended
                if (thread / "comm").read_text().strip() in SEARCH_THREADS:
                    total += int((thread / "io").read_text().split("read_bytes:")[1].split()[0])
        return total // 4096


@contextmanager
def serving(command: list[Any], cores: list[int]) -> Iterator[Server]:
    pinned = ["taskset", "-c", ",".join(map(str, cores)), *command, "--listen", "127.0.0.1:0"]
    with subprocess.Popen(pinned, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield Server(process.stdout.readline().split()[-1], process.pid)
        finally:
            process.kill()


def searches_beside(
    work: Callable[[], Any], tablet: Server, queries: list[list[int]], has_all: bool = True
) -> str:
    """Searches for as long as `work` lasts. Recall counts only if the tablet `has_all` records."""
    times: list[float] = []
    pages, right, link, before = [], 0, tablet.connect(), tablet.pages()
    with ThreadPoolExecutor(1) as pool:
        working, started = pool.submit(work), time.monotonic()
        while not working.done() or not times:
            number = len(times) % QUERIES
            found = tablet.call("search", {"vector": queries[number], "k": TOP}, link)
            right += sum(int(hit["id"]) // TOP == number for hit in found["hits"])
            times.append(found["took_us"] / 1e3)
            pages.append(max(0, (now := tablet.pages()) - before))
            before = now
            time.sleep(max(0, started + len(times) * GAP_S - time.monotonic()))
        working.result()
    p99, seconds = len(times) * 99 // 100, time.monotonic() - started
    recall = f", recall {right / TOP / len(times):.3f}" if has_all else ""
    return (
        f"{seconds:.0f} s, p99 {sorted(times)[p99]:.1f} ms and {sorted(pages)[p99]} pages, "
        f"worst {max(times):.0f} ms{recall}"
    )


def main(program: str, count: int, megabytes: int) -> None:
    def office(*arguments: Any) -> str:
        return subprocess.check_output([program, *arguments], text=True).strip()

    cores = sorted(os.sched_getaffinity(0))
    others, tablets = cores[:-4] or cores, cores[-4:]
    os.sched_setaffinity(0, others)
    os.environ.update(CELLSYNC_ADMIN_KEY=KEY, CELLSYNC_LOCAL_KEY=KEY)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        vectors, changed, bundle = (folder / name for name in ("v.npy", "c.npy", "bundle"))
        queries = write_vectors(vectors, count)
        cloud = [program, "cloud", "--cache", "cache"]
        os.chdir(folder)  # a node begins a cloud only in its default store
        os.environ["CELLSYNC_URL"] = url = stack.enter_context(serving(cloud, cores)).url
        office("import", "--region", "old", vectors)
        os.environ["CELLSYNC_TOKEN"] = office("enroll", "tablet", "--region", "old")
        group = stack.enter_context(memory_cap(megabytes))
        device = [program, "device", "--dir", folder / "tablet", "--cloud", url, "--manual-sync"]
        capped = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', group / "cgroup.procs", *device]
        tablet = stack.enter_context(serving(capped, tablets))

        def sync() -> None:
            tablet.call("sync", {"timeout_s": 900})

        lines = [f"first download: {searches_beside(sync, tablet, queries, has_all=False)}"]
        # The planted records come first, so they stay as they are but for their payloads.
        write_vectors(changed, QUERIES * TOP)
        (folder / "payloads.jsonl").write_text('{"checked": true}\n' * QUERIES * TOP)
        payloads = ["--payloads", folder / "payloads.jsonl"]
        office("import", "--region", "old", "--overwrite", changed, *payloads)
        office("bundle", "--region", "old", bundle)
        # A cap doesn't count the pages that another process has cached.
        with bundle.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

        def seed() -> None:
            tablet.call("seed", {"bundle": str(bundle)})

        tablet.settle()
        lines.append(f"newer bundle: {searches_beside(seed, tablet, queries)}")
        bundle.unlink()
        office("import", "--region", "new", vectors)
        tablet.settle()
        office("reassign", "tablet", "--region", "new")
        lines.append(f"move: {searches_beside(sync, tablet, queries)}")
    print("; ".join(lines))


if __name__ == "__main__":
    main(str(Path(sys.argv[1]).resolve()), int(sys.argv[2]), int(sys.argv[3]))
