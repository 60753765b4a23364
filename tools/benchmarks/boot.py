"""The workload of boot.sh, which any release can run. `trials memory` asks harder queries.

Records lie in round topics that are far apart, so a query's true hits are in its own topics.
"""

import array
import contextlib
import json
import math
import operator
import os
import random
import secrets
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

TOPICS, TOPIC_ROWS, DIM = 4000, 500, 384
CAP_BYTES, READS_PER_S, GAP_S, SEARCHING_S, GRADED = 1_000_000_000, 600, 0.02, 45, 300
CELLSYNC, KEY = sys.argv[1], secrets.token_hex(24)
ENV = os.environ | {"CELLSYNC_ADMIN_KEY": KEY, "CELLSYNC_LOCAL_KEY": KEY}
SIX_BITS = bytes(byte % 64 for byte in range(256))
CENTRED = bytes((byte - 63) % 256 for byte in range(256))


def members(topic: int, count: int, seed: int) -> "array.array[int]":
    """So many rows of a topic, back to back. One long addition adds the noise to them all."""
    parts = random.Random(topic).randbytes(DIM) * count, random.Random(seed).randbytes(DIM * count)
    total = sum(int.from_bytes(part.translate(SIX_BITS), "big") for part in parts)
    return array.array("b", total.to_bytes(DIM * count, "big").translate(CENTRED))


def records(topic: int) -> "array.array[int]":
    return members(topic, TOPIC_ROWS, TOPICS + topic)


def question(number: int) -> tuple[list[int], list[int]]:
    """One topic or two, and a new vector between them."""
    topics = random.Random(number).sample(range(TOPICS), 1 + number % 2)
    rows = [members(topic, 1, (2 + number) * TOPICS + topic) for topic in topics]
    return topics, [sum(values) for values in zip(*rows, strict=True)]


def true_hits(number: int) -> set[str]:
    (topics, query), scores = question(number), {}
    for topic in topics:
        rows = records(topic)
        for at in range(TOPIC_ROWS):
            row = rows[at * DIM : (at + 1) * DIM]
            score = sum(map(operator.mul, row, query)) / math.hypot(*row)
            scores[str(topic * TOPIC_ROWS + at)] = score
    return set(sorted(scores, key=scores.__getitem__)[-10:])


def cli(*args: object) -> str:
    return subprocess.check_output([CELLSYNC, *map(str, args)], env=ENV, text=True).strip()


def call(url: str, path: str, body: object = None, method: str | None = None) -> Any:
    headers = {"Authorization": f"Bearer {KEY}", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"{url}/v1/{path}", data, headers, method=method)
    with urllib.request.urlopen(request, timeout=300) as reply:
        return json.load(reply)


@contextlib.contextmanager
def server(*args: object, groups: tuple[Path, ...] = ()) -> Iterator[str]:
    enter = "".join(f"echo $$ > {group}/cgroup.procs; " for group in groups) + 'exec "$@"'
    command = ["sh", "-ec", enter, "sh", CELLSYNC, *map(str, args), "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, env=ENV, stdout=subprocess.PIPE, text=True) as process:
        try:
            words = (word for line in process.stdout or () for word in line.split())
            yield next(word for word in words if "://" in word)
        finally:
            process.kill()


@contextlib.contextmanager
def cgroup(controller: str, first: tuple[str, str], second: tuple[str, str]) -> Iterator[Path]:
    """A child of this process's group, with the limit that its version of cgroups has."""
    own, root = Path("/proc/self/cgroup").read_text(), Path("/sys/fs/cgroup")
    is_first = f":{controller}:/" in own
    parent = own.split(f":{controller}:/" if is_first else "0::/")[1].split("\n")[0]
    group = (root / controller if is_first else root) / parent / f"cellsync-{os.getpid()}-boot"
    file, limit = first if is_first else second
    group.mkdir(exist_ok=True)
    try:
        (group / file).write_text(limit)
        yield group
    finally:
        with contextlib.suppress(OSError):
            group.rmdir()


def disk_of(folder: Path) -> str:
    device = folder.stat().st_dev
    block = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
    return (block / ("../dev" if (block / "partition").exists() else "dev")).read_text().strip()


def fill(folder: Path) -> None:
    """Makes a settled tablet, kills it, and takes its files out of the page cache."""
    shape = {"descr": "|i1", "fortran_order": False, "shape": (TOPICS * TOPIC_ROWS, DIM)}
    with (folder / "base.npy").open("wb") as file:
        file.write(b"\x93NUMPY\1\0\x76\0" + f"{shape!r:117}\n".encode())
        file.writelines(map(records, range(TOPICS)))
    # The nodes of some releases begin a cloud by themselves, and those have no such command.
    init = [CELLSYNC, "init", "--store", str(folder / "store")]
    subprocess.run(init, env=ENV, capture_output=True, check=False)
    with server("cloud", "--store", folder / "store", "--cache", folder / "cache") as cloud:
        ENV["CELLSYNC_URL"] = cloud
        call(cloud, "collection", {"dim": DIM, "metric": "cosine"}, "PUT")
        cli("import", "--region", "r", folder / "base.npy")
        ENV["CELLSYNC_TOKEN"] = cli("enroll", "t", "--region", "r")
        with server("device", "--dir", folder / "t", "--cloud", cloud, "--manual-sync") as tablet:
            call(tablet, "sync", {})
            idle_looks = 0
            while idle_looks < 3:
                time.sleep(0.5)
                idle_looks = 0 if call(tablet, "status")["busy"] else idle_looks + 1
    for path in filter(Path.is_file, (folder / "t").rglob("*")):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def boot(folder: Path) -> str:
    disk, cap, answers = disk_of(folder), str(CAP_BYTES), []
    times: list[float] = []
    slow = ("blkio.throttle.read_iops_device", f"{disk} {READS_PER_S}")
    with (
        cgroup("memory", ("memory.limit_in_bytes", cap), ("memory.max", cap)) as memory,
        cgroup("blkio", slow, ("io.max", f"{disk} riops={READS_PER_S}")) as reads,
    ):
        started = time.monotonic()
        with server("device", "--dir", folder / "t", groups=(memory, reads)) as tablet:
            opened = warm = time.monotonic()
            while time.monotonic() < opened + SEARCHING_S:
                search, asked = {"vector": question(len(times))[1], "k": 10}, time.monotonic()
                answers.append({hit["id"] for hit in call(tablet, "search", search)["hits"]})
                times.append(1000 * (time.monotonic() - asked))
                warm = time.monotonic() if call(tablet, "status")["busy"] else warm
                time.sleep(GAP_S)
    right = [len(hits & true_hits(number)) / 10 for number, hits in enumerate(answers[:GRADED])]
    p50, p99 = (sorted(times)[len(times) * share // 100] for share in (50, 99))
    return (
        f"slowest search {max(times):.0f} ms, first {times[0]:.0f}, p99 {p99:.0f}, p50 {p50:.1f}, "
        f"of {len(times)} in {SEARCHING_S} s; open {1000 * (opened - started):.0f} ms; "
        f"busy for {warm - opened:.1f} s; recall {sum(right) / len(right):.3f} in {GRADED}"
    )


with tempfile.TemporaryDirectory(prefix="cellsync-boot-") as scratch:
    fill(Path(scratch))
    print(boot(Path(scratch)))
