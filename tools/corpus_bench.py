"""Measure what one node spends on importing, changing and retraining full regions. Linux only.

Each region gets the vectors of one .npy file.
"""

import argparse
import json
import os
import re
import secrets
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

SINGLE_CHANGES = 100
BATCH = 1000
COLUMNS = ["seconds", "CPU s", "peak MB", "store MB", "GETs", "PUTs", "read MB", "written MB"]


class Node:
    """A `cellsync cloud` process on a folder."""

    def __init__(self, program: Path, folder: Path) -> None:
        """Start it with an empty cache."""
        self.program, self.store, self.key = program, folder / "store", secrets.token_hex(16)
        self.environment = {**os.environ, "CELLSYNC_ADMIN_KEY": self.key}
        command = [program, "cloud", "--store", self.store, "--listen", "127.0.0.1:0", "--cache"]
        self.process = subprocess.Popen(
            [*map(str, command), tempfile.mkdtemp(dir=folder)],
            env=self.environment,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert self.process.stdout
        self.url = self.environment["CELLSYNC_URL"] = self.process.stdout.readline().split()[-1]

    def stop(self) -> None:
        """End it, and wait for that."""
        self.process.terminate()
        self.process.wait()

    def run(self, *arguments: str) -> None:
        """Run a command against it."""
        quiet = subprocess.DEVNULL
        command = [str(self.program), *arguments]
        subprocess.run(command, env=self.environment, stdout=quiet, stderr=quiet, check=True)

    def call(self, path: str, body: object = None) -> str:
        """GET a path, or POST a body to it."""
        headers = {"Authorization": f"Bearer {self.key}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        with urllib.request.urlopen(
            urllib.request.Request(self.url + path, data, headers)
        ) as reply:
            return str(reply.read().decode())

    def change(self, vectors: np.ndarray, first: int) -> float:
        """Replace as many records from `first` on, and return the seconds to publish that."""
        upsert = [{"id": f"new-{first + i}", "vector": v.tolist()} for i, v in enumerate(vectors)]
        delete = [str(first + i) for i in range(len(vectors))]
        self.call("/v1/regions/r0/changes", {"upsert": upsert, "delete": delete})
        started = time.monotonic()
        self.call("/v1/regions/r0")
        return time.monotonic() - started

    def totals(self) -> np.ndarray:
        """Count its seconds, CPU seconds, GETs, PUTs and MB read and written so far."""
        metrics = self.call("/metrics")
        ticks = self.proc("stat").read_text().split()[13:15]

        def total(name: str) -> float:
            return sum(map(float, re.findall(rf"{name}\S* (\S+)$", metrics, re.MULTILINE)))

        calls = 'store_call_seconds_count{kind="(?:%s)"'
        cpu = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        requests = [total(calls % "get"), total(calls % "put|create|list")]
        megabytes = [total(f"store_{way}_bytes_total") / 1e6 for way in ("read", "written")]
        return np.array([time.monotonic(), cpu, *requests, *megabytes])

    def proc(self, name: str) -> Path:
        """Name one of the kernel's files about it."""
        return Path(f"/proc/{self.process.pid}/{name}")

    @contextmanager
    def measuring(self, work: str) -> Iterator[None]:
        """Print a row of the table for what happens meanwhile."""
        self.proc("clear_refs").write_text("5")
        before = self.totals()
        yield
        seconds, cpu, *traffic = self.totals() - before
        peak = int(self.proc("status").read_text().split("VmHWM:")[1].split()[0]) * 1024
        stored = sum(path.stat().st_size for path in self.store.rglob("*") if path.is_file())
        counts = " | ".join(f"{count:,.0f}" for count in (peak / 1e6, stored / 1e6, *traffic))
        print(f"| {work} | {seconds:.2f} | {cpu:.1f} | {counts} |", flush=True)


def main() -> None:
    """Print a Markdown table."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("vectors", type=Path, help="a .npy file")
    parser.add_argument("--regions", type=int, default=1)
    parser.add_argument("--program", type=Path, default=Path("target/release/cellsync"))
    parser.add_argument("--dir", type=Path, help="where the temporary store goes")
    arguments = parser.parse_args()
    # A blend of two vectors is new, and still lies near a topic.
    rows = np.load(arguments.vectors, mmap_mode="r")[: 2 * (SINGLE_CHANGES + BATCH + 1)]
    fresh = (rows[::2] + 0.5 * rows[1::2]).astype(np.float32)

    print("| Work |", " | ".join(COLUMNS), "|\n| ---" + " | ---:" * len(COLUMNS), "|")
    with tempfile.TemporaryDirectory(dir=arguments.dir) as folder:
        node = Node(arguments.program, Path(folder))
        try:
            for region in range(arguments.regions):
                with node.measuring(f"import region {region + 1}"):
                    node.run("import", "--region", f"r{region}", str(arguments.vectors))
            with node.measuring("retrain"):
                node.run("retrain")
            node.stop()
            node = Node(arguments.program, Path(folder))
            with node.measuring("replace one record, on a new node"):
                node.change(fresh[:1], 0)
            with node.measuring(f"replace one record, {SINGLE_CHANGES} times"):
                waits = [node.change(fresh[i : i + 1], i) for i in range(1, SINGLE_CHANGES + 1)]
            with node.measuring(f"replace {BATCH:,} records at once"):
                node.change(fresh[-BATCH:], SINGLE_CHANGES + 1)
        finally:
            node.stop()
    median, longest = statistics.median(waits) * 1e3, max(waits) * 1e3
    print(
        f"\nOne record was published in {median:.0f} ms at the median, and {longest:.0f} at most."
    )


if __name__ == "__main__":
    main()
