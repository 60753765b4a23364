"""Replays a trace against the models of the core and of memory, and says where the time went."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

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

# Once the search has called the first, all that it does inside the second is shared evenly.
CALLS_HELPERS = Function("index/search/workers", "call_helpers")
SHARES_WORK = Function("index/search/workers", "run")
# These are thin wrappers of instructions, so their time counts as their callers'.
WRAPPERS = ("kernels/simd", "kernels/cache")


@dataclass(frozen=True)
class Cores:
    """How many cores a search has, and their bandwidth in all."""

    count: int
    bytes_per_ns: float


ONE_CORE = Cores(1, CORE_BYTES_PER_NS)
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


@dataclass
class Replay:
    """A trace, with the cycles of each stretch and the origin of each instruction."""

    program: Program
    trace: Trace
    places: dict[int, tuple[str, str]] = field(init=False)

    def __post_init__(self) -> None:
        self.cycles = cycles_of(self.program, self.trace.stretches)
        stretches = set(self.trace.stretches)
        origins = self.program.origins({at for it in stretches for at in it.addresses()})
        self.places = {at: place_of(functions) for at, functions in origins.items()}
        self.mixes = {it: Counter(map(self.places.__getitem__, it.addresses())) for it in stretches}
        self.waking = {
            it for it in stretches if any(CALLS_HELPERS in origins[at] for at in it.addresses())
        }
        self.sharing = {it for it in stretches if origins[it.first][-1] == SHARES_WORK}

    def costs(self, cores: Cores) -> dict[str, Cost]:
        """The wall time by function. Shared work is timed on one core, and then divided."""
        trace, memory, now = self.trace, Memory(), 0.0
        costs: defaultdict[str, Cost] = defaultdict(Cost)
        ended: Counter[tuple[Stretch, str, int]] = Counter()
        cycles: Counter[tuple[Stretch, str, int]] = Counter()
        calls = [(0, "search")]
        seen_code: set[int] = set()
        is_helped, shared_depth, sharers, number = False, 0, 1, 0
        memory.line_ns = LINE_BYTES / CORE_BYTES_PER_NS

        def wait(kind: int, at: int, address: int) -> float:
            cost, before = costs[name_of(self.places[at], calls[-1][1])], memory.fetched_bytes
            until = memory.load(now, address) if kind == LOAD else memory.prefetch(now, address)
            cost.fetched_bytes += memory.fetched_bytes - before
            cost.waiting_ns += (until - now) / sharers
            cost.serial_ns += (until - now) * (sharers == 1)
            return until

        for kind, at, address in zip(trace.kinds, trace.instructions, trace.addresses, strict=True):
            if kind != JUMP:
                now = wait(kind, at, address)
                continue
            stretch, took = trace.stretches[number], self.cycles[number]
            number += 1
            key = stretch, calls[-1][1], sharers
            if key not in ended:
                for instruction in stretch.addresses():
                    if instruction // LINE_BYTES not in seen_code:
                        seen_code.add(instruction // LINE_BYTES)
                        now = wait(LOAD, instruction, instruction)
            ended[key] += 1
            cycles[key] += took
            now += took / CYCLES_PER_NS

            if stretch in self.waking and cores.count > 1 and not is_helped:
                is_helped = True
                costs["waking the helpers"] = Cost(waiting_ns=WAKE_NS, serial_ns=WAKE_NS)
            if stretch in self.sharing and is_helped and sharers == 1:
                shared_depth, sharers = len(calls), cores.count
                memory.line_ns = LINE_BYTES / min(CORE_BYTES_PER_NS, cores.bytes_per_ns / sharers)
                costs["handing over jobs"].waiting_ns += HANDOVER_NS
                costs["handing over jobs"].serial_ns += HANDOVER_NS
            if address == calls[-1][0]:
                calls.pop()
                if len(calls) < shared_depth:
                    shared_depth, sharers = 0, 1
                    memory.line_ns = LINE_BYTES / CORE_BYTES_PER_NS
            elif self.program.instructions[at].startswith(("bl\t", "blr\t")):
                calls.append((at + 4, self.places[at][0] or calls[-1][1]))

        for (stretch, caller, among), times in ended.items():
            each_ns = cycles[stretch, caller, among] / CYCLES_PER_NS / len(stretch.addresses())
            for place, count in self.mixes[stretch].items():
                cost = costs[name_of(place, caller)]
                cost.instructions += times * count
                cost.computing_ns += each_ns * count / among
                cost.serial_ns += each_ns * count * (among == 1)
        return costs


def place_of(functions: list[Function]) -> tuple[str, str]:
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


def name_of(place: tuple[str, str], caller: str) -> str:
    owner, callee = place
    return f"{owner or caller} > {callee}" if callee else owner
