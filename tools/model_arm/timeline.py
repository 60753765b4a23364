"""Replays a trace against the models of the core and of memory, and says where the time went."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from .memory import LINE_BYTES, Memory
from .pipeline import cycles_of
from .program import Function, Program
from .trace import JUMP, LOAD, Stretch, Trace

CYCLES_PER_NS = 1.8
CORE_BYTES_PER_NS = 1.5
ALL_BYTES_PER_NS = 4.0
WAKE_NS = 200_000
"""What it costs to call in sleeping helpers."""
HANDOVER_NS = 3_000
"""What it costs to hand them a set of jobs, and to hear that they have ended."""

# Once the search has called the first, each call of the second shares its calls of the third.
WAKES_HELPERS, RUNS_JOBS, RUNS_ONE_JOB = (
    Function("index/search/workers", name) for name in ("stand_by", "run", "run_job")
)
# These are thin wrappers of instructions, so their time counts as their callers'.
WRAPPERS = ("kernels/simd", "kernels/cache", "kernels/planes/neon")

Place = tuple[str, str]


@dataclass(frozen=True)
class Cores:
    """How many cores a search has, and their bandwidth in all."""

    count: int
    bytes_per_ns: float


ONE_CORE = Cores(1, CORE_BYTES_PER_NS)
FOUR_CORES = Cores(4, ALL_BYTES_PER_NS)
BESIDE_A_SYNC = Cores(3, ALL_BYTES_PER_NS * 3 / 4)
"""The sync has one core of the four, and a quarter of the bandwidth."""


@dataclass
class Cost:
    instructions: int = 0
    fetched_bytes: int = 0
    computing_ns: float = 0.0
    waiting_ns: float = 0.0
    serial_ns: float = 0.0
    """The part of those two that isn't shared."""

    @property
    def ns(self) -> float:
        return self.computing_ns + self.waiting_ns


class Context(NamedTuple):
    """Where a stretch runs."""

    caller: str
    """The innermost function of the index among those that have called it."""
    batch: int
    """The number of its set of shared jobs, or 0 if it is in no shared job."""
    job: int


class Replay:
    """A trace, with the cycles and the context of each stretch."""

    def __init__(self, program: Program, trace: Trace) -> None:
        self.trace, self.cycles = trace, cycles_of(program, trace.stretches)
        origins = program.origins({at for it in set(trace.stretches) for at in it.addresses()})
        self.places = {at: place_of(functions) for at, functions in origins.items()}
        outermost = {functions[-1] for functions in origins.values()}
        if missing := {RUNS_JOBS, RUNS_ONE_JOB} - outermost:
            raise SystemExit(f"the search must call these, and not inline them: {missing}")
        waking = {at for at, functions in origins.items() if WAKES_HELPERS in functions}

        self.contexts: list[Context] = []
        self.job_counts = [0]
        """How many jobs each batch has."""
        returns, contexts = [0], [Context("search", 0, 0)]
        is_helped, is_entry = False, False
        for stretch, following in zip(trace.stretches, [*trace.stretches[1:], None], strict=True):
            is_helped = is_helped or not waking.isdisjoint(stretch.addresses())
            if is_entry and is_helped and not contexts[-1].batch:
                if origins[stretch.first][-1] == RUNS_JOBS:
                    self.job_counts.append(0)
                elif origins[stretch.first][-1] == RUNS_ONE_JOB:
                    batch, job = len(self.job_counts) - 1, self.job_counts[-1]
                    contexts[-1] = contexts[-1]._replace(batch=batch, job=job)
                    self.job_counts[-1] += 1
            self.contexts.append(contexts[-1])
            is_entry = program.instructions[stretch.last].startswith(("bl\t", "blr\t"))
            if is_entry:
                caller = self.places[stretch.last][0] or contexts[-1].caller
                returns.append(stretch.last + 4)
                contexts.append(contexts[-1]._replace(caller=caller))
            elif following and following.first == returns[-1]:
                del returns[-1], contexts[-1]
            elif following and program.instructions[stretch.last].startswith("b\t"):
                # A tail call enters a function too.
                is_entry = origins[following.first][-1] != origins[stretch.last][-1]

    def costs(self, cores: Cores) -> dict[str, Cost]:
        """The wall time by function. Jobs are timed in turn, and then dealt to the cores."""
        spent = self._in_turn(cores)
        jobs_ns = [[0.0] * count for count in self.job_counts]
        for (_, context), cost in spent.items():
            if context.batch:
                jobs_ns[context.batch][context.job] += cost.ns
        scales = [last_end(jobs, cores.count) / sum(jobs) if jobs else 1.0 for jobs in jobs_ns]

        costs: defaultdict[str, Cost] = defaultdict(Cost)
        for (place, context), cost in spent.items():
            total, scale = costs[name_of(place, context.caller)], scales[context.batch]
            total.instructions += cost.instructions
            total.fetched_bytes += cost.fetched_bytes
            total.computing_ns += scale * cost.computing_ns
            total.waiting_ns += scale * cost.waiting_ns
            total.serial_ns += cost.ns * (self.job_counts[context.batch] < 2)
        if cores.count > 1 and any(self.job_counts):
            ns = WAKE_NS + HANDOVER_NS * sum(count > 1 for count in self.job_counts)
            costs["waking the helpers"] = Cost(waiting_ns=ns, serial_ns=ns)
        return dict(costs)

    def _in_turn(self, cores: Cores) -> dict[tuple[Place, Context], Cost]:
        """Run everything on one core, each job with the bandwidth that it would have."""
        trace, memory, now = self.trace, Memory(), 0.0
        spent: defaultdict[tuple[Place, Context], Cost] = defaultdict(Cost)
        times: Counter[tuple[Stretch, Context]] = Counter()
        cycles: Counter[tuple[Stretch, Context]] = Counter()
        code_lines: set[int] = set()

        def access(kind: int, at: int, address: int, context: Context) -> float:
            cost, before = spent[self.places[at], context], memory.fetched_bytes
            jobs_left = self.job_counts[context.batch] - context.job // cores.count * cores.count
            busy = max(1, min(cores.count, jobs_left))
            memory.line_ns = LINE_BYTES / min(CORE_BYTES_PER_NS, cores.bytes_per_ns / busy)
            until = memory.load(now, address) if kind == LOAD else memory.prefetch(now, address)
            cost.fetched_bytes += memory.fetched_bytes - before
            cost.waiting_ns += until - now
            return until

        number = 0
        for kind, at, address in zip(trace.kinds, trace.instructions, trace.addresses, strict=True):
            context = self.contexts[number]
            if kind != JUMP:
                now = access(kind, at, address, context)
                continue
            key = trace.stretches[number], context
            if key not in times:
                for instruction in key[0].addresses():
                    if instruction // LINE_BYTES not in code_lines:
                        code_lines.add(instruction // LINE_BYTES)
                        now = access(LOAD, instruction, instruction, context)
            times[key] += 1
            cycles[key] += self.cycles[number]
            now += self.cycles[number] / CYCLES_PER_NS
            number += 1

        for (stretch, context), count in times.items():
            each_ns = cycles[stretch, context] / CYCLES_PER_NS / len(stretch.addresses())
            for instruction in stretch.addresses():
                cost = spent[self.places[instruction], context]
                cost.instructions += count
                cost.computing_ns += each_ns
        return spent


def last_end(jobs_ns: list[float], cores: int) -> float:
    """When the last job ends, if each starts on the first core that is free."""
    ends = [0.0] * cores
    for ns in jobs_ns:
        ends[ends.index(min(ends))] += ns
    return max(ends)


def place_of(functions: list[Function]) -> Place:
    """The innermost function of the index, if there is one, and the kernel or library within it."""

    def innermost(among: list[Function]) -> str:
        if not among:
            return ""
        named = (it.name for it in among if it.file == among[0].file and "closure" not in it.name)
        return f"{among[0].file.partition('/')[2]}::{next(named, 'a closure')}"

    ours = [it for it in functions if it.file and not it.file.startswith(WRAPPERS)]
    index = [it for it in ours if it.file.startswith("index/")]
    within = ours[: ours.index(index[0])] if index else ours
    return innermost(index), innermost(within) if ours else functions[-1].name


def name_of(place: Place, caller: str) -> str:
    owner, callee = place
    return f"{owner or caller} > {callee}" if callee else owner
