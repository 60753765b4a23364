"""Tunes each peer to a recall, and times all the engines in turn on one core."""

import json
import math
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from importlib import import_module
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from .cache import build_seconds, folder_of, log
from .datasets import HELD_OUT, Dataset, Floats, K, recall
from .engines import Engine, Peer, Setting
from .tablet import Cellsync

Result = TypeVar("Result")

TARGET_RECALL = 0.97
MOST_EFFORT = 4096
TRIAL_QUERIES = 300
ROUNDS = 3
DEFAULTS = Setting(0, 0)


@dataclass(frozen=True)
class Bench:
    """Where the work runs: timing on `core`, and all else on `threads` threads."""

    dataset: Dataset
    core: int
    threads: int


@contextmanager
def pinned(core: int) -> Iterator[None]:
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {core})
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


def in_new_process(work: Callable[..., Result], *arguments: object) -> Result:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh:
        return fresh.submit(work, *arguments).result()


def time_queries(engine: Engine, setting: Setting, queries: Floats) -> tuple[Floats, Any]:
    """Each query's microseconds, and the rows that those same calls found."""
    search, clock = engine.searcher(setting), time.perf_counter_ns
    took = np.empty(len(queries), np.float32)
    found = np.full((len(queries), K), -1, np.int64)
    for number, query in enumerate(engine.shaped(queries)):
        start = clock()
        answer = search(query)
        took[number] = (clock() - start) / 1000
        rows = engine.rows(answer)
        found[number, : len(rows)] = rows
    return took, found


class Tuner:
    """Finds a peer's quickest setting for a recall, on the very queries that are then timed."""

    def __init__(self, peer: Peer, bench: Bench, kind: str) -> None:
        self.peer, self.bench, self.kind = peer, bench, kind
        self.queries, self.right = bench.dataset.queries(kind), bench.dataset.right_answers(kind)
        self.path = folder_of(peer, bench.dataset).with_suffix(".recalls")
        self.known: dict[str, float] = {}
        if self.path.exists():
            self.known = json.loads(self.path.read_text())

    def recall_at(self, setting: Setting) -> float:
        key = f"{self.bench.dataset.cache_name(self.kind)}: {self.peer.describe(setting)}"
        if key not in self.known:
            found = self.peer.search_all(self.queries, setting, self.bench.threads)
            self.known[key] = recall(found, self.right)
            self.path.write_text(json.dumps(self.known))
        return self.known[key]

    def least_effort(self, rest: Setting, target: float, most: int) -> Setting:
        """`rest` with the least effort that reaches `target`, to 3%, or at which recall levels."""
        low, high, before = self.peer.least_effort - 1, self.peer.least_effort, -1.0
        while (reached := self.recall_at(rest._replace(effort=high))) < target:
            if high >= most or (high >= 16 and reached - before < (target - reached) / 10):
                return rest._replace(effort=high)
            low, high, before = high, 2 * high, reached
        while high - low > math.ceil(0.03 * high):
            middle = (low + high) // 2
            if self.recall_at(rest._replace(effort=middle)) >= target:
                high = middle
            else:
                low = middle
        return rest._replace(effort=high)

    def best(self, target: float) -> Setting:
        """The quickest setting that reaches `target`, or else the one that comes nearest."""
        reaching: list[Setting] = []
        short: list[Setting] = []
        for beam in self.peer.beam_options:
            most = MOST_EFFORT
            for rescored in reversed(self.peer.rescored_options):
                setting = self.least_effort(Setting(0, rescored, beam), target, most)
                if self.recall_at(setting) < target:
                    short.append(setting)
                    break
                reaching.append(setting)
                # Fewer candidates can't save as much as four times the effort costs.
                most = min(most, 4 * setting.effort)
        if not reaching:
            return max(short, key=self.recall_at)
        distinct = {self.peer.describe(setting): setting for setting in reaching}
        with pinned(self.bench.core):
            return min(distinct.values(), key=self.trial_us)

    def trial_us(self, setting: Setting) -> float:
        trials = (time_queries(self.peer, setting, self.queries[:TRIAL_QUERIES]) for _ in range(2))
        return min(float(np.median(took)) for took, _ in trials)


def resident_mb() -> float:
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6


def footprint(engine: Engine, dataset: Dataset) -> dict[str, float]:
    """Run in a new process: the time to the first answer, and what is resident after all."""
    import_module(engine.module)
    queries, folder = dataset.queries(HELD_OUT), folder_of(engine, dataset)
    setting = Setting(64, 40)
    before, start = resident_mb(), time.perf_counter()
    engine.open(folder)
    time_queries(engine, setting, queries[:1])
    open_s = time.perf_counter() - start
    time_queries(engine, setting, queries)
    disk = sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())
    return {"open_s": open_s, "memory_mb": resident_mb() - before, "disk_mb": disk / 1e6}


def costs_of(engine: Engine, bench: Bench) -> dict[str, float]:
    """What the engine takes to build, store and open. It is built if it isn't cached."""
    # Building has a process of its own too, so that none of its threads lives on.
    built = in_new_process(build_seconds, engine, bench.dataset, bench.threads)
    return {"build_s": built, **in_new_process(footprint, engine, bench.dataset)}


def time_kind(ours: Engine, rivals: list[Peer], bench: Bench, kind: str) -> list[dict[str, Any]]:
    """Our timings, then each peer's at `TARGET_RECALL` and at our own recall."""
    queries, right = bench.dataset.queries(kind), bench.dataset.right_answers(kind)
    with pinned(bench.core):
        our_recall = recall(time_queries(ours, DEFAULTS, queries)[1], right)
    runs: list[tuple[Engine, Setting, dict[str, Any]]] = [
        (ours, DEFAULTS, {"goal": "ours", "target": our_recall, "setting": "defaults"})
    ]
    for peer in rivals:
        log(f"{bench.dataset.name}, {kind}: tuning {peer.name}")
        tuner = Tuner(peer, bench, kind)
        for goal, target in (("fixed", TARGET_RECALL), ("equal", our_recall)):
            setting = tuner.best(target)
            point: dict[str, Any] = {
                "goal": goal,
                "target": target,
                "setting": peer.describe(setting),
            }
            runs.append((peer, setting, point))

    log(f"{bench.dataset.name}, {kind}: timing")
    # The last held-out queries warm the code and the routing tables.
    warm_up = bench.dataset.queries(HELD_OUT)[-TRIAL_QUERIES:]
    with pinned(bench.core):
        for _ in range(ROUNDS):
            for engine, setting, point in runs:
                time_queries(engine, setting, warm_up)
                took, found = time_queries(engine, setting, queries)
                point.update(engine=engine.name, recall=recall(found, right))
                point.setdefault("p50_us", []).append(float(np.percentile(took, 50)))
                point.setdefault("p99_us", []).append(float(np.percentile(took, 99)))
    return [point for _, _, point in runs]


def compare(ours: Cellsync, rivals: list[Peer], bench: Bench, kinds: list[str]) -> dict[str, Any]:
    """Every engine's costs, and its timings on each kind of query."""
    costs = {engine.name: costs_of(engine, bench) for engine in [ours, *rivals]}
    # cellsync starts helpers for the cores that it finds, so it must never find more than one.
    with pinned(bench.core):
        ours.open(folder_of(ours, bench.dataset))
        ours.settle()
    for peer in rivals:
        peer.open(folder_of(peer, bench.dataset))
    return {"costs": costs, "kinds": {kind: time_kind(ours, rivals, bench, kind) for kind in kinds}}
