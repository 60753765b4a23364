"""Tunes each peer to a recall, and times all the engines in turn on one core."""

import json
import math
import multiprocessing
import os
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from importlib import import_module
from pathlib import Path
from typing import Any

import numpy as np

from .cache import build_seconds, folder_of, log
from .datasets import Dataset, Floats, K, recall
from .engines import Engine, Peer, Setting, peers

PROMISED_RECALL = 0.95
CURVE_FACTORS = (0.25, 0.5, 2)
"""The plot also shows each peer at these multiples of its effort at the shared recall."""
MOST_EFFORT = 1024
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

    def __init__(self, peer: Peer, bench: Bench) -> None:
        self.peer, self.bench = peer, bench
        self.queries, self.right = bench.dataset.queries(), bench.dataset.right_answers()
        self.path = folder_of(peer, bench.dataset).with_suffix(".recalls")
        self.known: dict[str, float] = {}
        if self.path.exists():
            self.known = json.loads(self.path.read_text())

    def recall_at(self, setting: Setting) -> float:
        key = self.peer.describe(setting)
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

    def settings(self, shared: float) -> Iterator[tuple[str, float, Setting]]:
        """Those to time, each with its purpose and the recall that it must reach."""
        equal = self.best(shared)
        yield "equal", shared, equal
        yield "promised", PROMISED_RECALL, self.best(PROMISED_RECALL)
        for factor in CURVE_FACTORS:
            effort = max(self.peer.least_effort, round(factor * equal.effort))
            yield "curve", 0.0, equal._replace(effort=effort)

    def trial_us(self, setting: Setting) -> float:
        trials = (time_queries(self.peer, setting, self.queries[:TRIAL_QUERIES]) for _ in range(2))
        return min(float(np.median(took)) for took, _ in trials)


def shared_recall(tuners: list[Tuner], ours: float) -> float:
    """Our recall, or if no peer reaches it, the last hundredth that one does."""
    most = 0.0
    for tuner in tuners:
        most = max(most, tuner.recall_at(tuner.best(ours)))
        if most >= ours:
            return ours
    return math.floor(100 * most) / 100


def resident_mb() -> float:
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6


def footprint(engine: Engine, dataset: Dataset) -> dict[str, float]:
    """Run in a new process: the time to the first answer, and what is resident after all."""
    import_module(engine.module)
    queries, folder, setting = dataset.queries(), folder_of(engine, dataset), Setting(64, 40)
    before, start = resident_mb(), time.perf_counter()
    engine.open(folder)
    time_queries(engine, setting, queries[:1])
    open_s = time.perf_counter() - start
    time_queries(engine, setting, queries)
    disk = sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())
    return {"open_s": open_s, "memory_mb": resident_mb() - before, "disk_mb": disk / 1e6}


def compare(ours: Engine, bench: Bench) -> dict[str, Any]:
    """Every engine's costs, and its timings at each recall of interest."""
    dataset, rivals = bench.dataset, peers()
    queries, right = dataset.queries(), dataset.right_answers()
    costs = {}
    for engine in [ours, *rivals]:
        built = build_seconds(engine, dataset, bench.threads)
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh:
            costs[engine.name] = fresh.submit(footprint, engine, dataset).result()
        costs[engine.name]["build_s"] = built
        engine.open(folder_of(engine, dataset))

    our_recall = recall(time_queries(ours, DEFAULTS, queries)[1], right)
    runs: list[tuple[Engine, Setting, dict[str, Any]]] = [
        (ours, DEFAULTS, {"goal": "equal", "target": our_recall, "setting": "defaults"})
    ]
    tuners = [Tuner(peer, bench) for peer in rivals]
    shared = shared_recall(tuners, our_recall)
    for peer, tuner in zip(rivals, tuners, strict=True):
        log(f"{dataset.name}: tuning {peer.name}")
        for goal, target, setting in tuner.settings(shared):
            point: dict[str, Any] = {"goal": goal, "target": target}
            point["setting"] = peer.describe(setting)
            runs.append((peer, setting, point))

    log(f"{dataset.name}: timing")
    with pinned(bench.core):
        for turn in range(ROUNDS):
            for engine, setting, point in runs:
                if turn > 0 and point["goal"] == "curve":
                    continue
                # The last queries warm the code and the routing tables.
                time_queries(engine, setting, queries[-TRIAL_QUERIES:])
                took, found = time_queries(engine, setting, queries)
                point.update(engine=engine.name, recall=recall(found, right))
                point.setdefault("p50_us", []).append(float(np.percentile(took, 50)))
                point.setdefault("p99_us", []).append(float(np.percentile(took, 99)))
    return {"costs": costs, "points": [point for _, _, point in runs]}
