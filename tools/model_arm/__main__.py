"""Models each kind's p99 query on four Cortex-A55 cores, beside a sync, and prints Markdown.

It builds the search benchmark for this machine, which makes the index and names the queries, and
for aarch64, which runs them under QEMU. docs/arm-model.md has the method and what to install.
"""

import argparse
import os
import re
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from pathlib import Path

from .program import Program, build, build_for_arm
from .timeline import BESIDE_A_SYNC, FOUR_CORES, ONE_CORE, Cost, Replay
from .trace import build_plugin, record


@dataclass(frozen=True)
class Query:
    kind: str
    """With any filter after an `@`."""
    number: int
    recall: float
    """That of its whole kind."""


@dataclass(frozen=True)
class Model:
    query: Query
    one_core_ns: float
    four_cores_ns: float
    costs: dict[str, Cost]

    @property
    def total(self) -> Cost:
        return Cost(*map(sum, zip(*(vars(it).values() for it in self.costs.values()), strict=True)))


def p99_queries(arguments: list[str], kinds: list[str]) -> list[Query]:
    command = [str(build()), *arguments, *(f"--kinds={kind}" for kind in kinds)]
    printed = subprocess.check_output(command, text=True)
    lines = re.findall(r"^(\S+) +recall ([\d.]+).*p99 query (\d+)", printed, re.MULTILINE)
    return [Query(kind, int(number), float(recall)) for kind, recall, number in lines]


def model(program: Program, plugin: Path, arguments: list[str], query: Query, core: int) -> Model:
    kind, _, cut = query.kind.partition("@")
    only = [f"--kinds={kind}", f"--query={query.number}"]
    only += [f"--filters={cut}"] if cut else []
    replay = Replay(program, record(program, plugin, arguments + only, core))
    one, four = (sum(it.ns for it in replay.costs(n).values()) for n in (ONE_CORE, FOUR_CORES))
    return Model(query, one, four, replay.costs(BESIDE_A_SYNC))


def cells(cost: Cost) -> str:
    times = (cost.ns, cost.computing_ns, cost.waiting_ns, cost.serial_ns)
    counts = (cost.instructions, cost.fetched_bytes)
    return " | ".join(f"{figure / 1e6:.2f}" for figure in (*times, *counts))


def report(models: list[Model], functions: int) -> None:
    costs = "Beside a sync, ms | Computing | Waiting | Unshared | Million instructions | MB fetched"
    print(f"| Kind | Recall | p99 query | One core, ms | Four idle cores, ms | {costs} |")
    print(f"| ---{' | ---:' * 10} |")
    for it in models:
        query = f"{it.query.kind} | {it.query.recall:.3f} | {it.query.number}"
        others = f"{it.one_core_ns / 1e6:.2f} | {it.four_cores_ns / 1e6:.2f}"
        print(f"| {query} | {others} | {cells(it.total)} |")
    slowest = max(models, key=lambda it: it.total.ns)
    print(f"\n| Function, for {slowest.query.kind} | {costs} |\n| ---{' | ---:' * 6} |")
    for name, cost in sorted(slowest.costs.items(), key=lambda it: -it[1].ns)[:functions]:
        print(f"| `{name}` | {cells(cost)} |")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tools.model_arm", description=__doc__)
    add = parser.add_argument
    add("data", help="a folder from tools.embeddings")
    add("index", help="the benchmark's index, which is built if the folder is empty")
    add("--kinds", nargs="+", default=[], help="such as fault-note (default: all of the set's)")
    add("--filters", nargs="+", default=[], help="such as random:10 (default: none)")
    add("--functions", type=int, default=20, help="how many to list for the slowest kind")
    add("--rustc", default="target/arm-rust/bin/rustc", help="one with aarch64's standard library")
    options = parser.parse_args()
    if not Path(options.rustc).exists():
        parser.error(f"there is no {options.rustc}; tools/test-arm.sh installs it")

    arguments = [options.data, options.index]
    benchmark = build_for_arm(str(Path(options.rustc).absolute()))
    filters = [f"--filters={cut}" for cut in options.filters]
    queries = p99_queries(arguments + filters, options.kinds)
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        program = Program.traceable(benchmark, Path(folder, benchmark.name))
        work = partial(model, program, build_plugin(Path(folder)), arguments)
        with ProcessPoolExecutor(min(len(queries), len(cores))) as pool:
            report(list(pool.map(work, queries, cycle(cores))), options.functions)


if __name__ == "__main__":
    main()
