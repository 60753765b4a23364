"""The cycles that a trace takes on a Cortex-A55, if every load hits the cache."""

import re
import subprocess
from collections.abc import Sequence
from itertools import pairwise

from .program import Program
from .trace import Stretch

MISPREDICTION_CYCLES = 8
HISTORY = 6
"""A branch is predicted to do what it last did after this many of the same taken branches."""
REGIONS_PER_RUN = 400
"""llvm-mca slows with the square of their number."""


def scheduled(program: Program, sequences: Sequence[Sequence[Stretch]]) -> list[int]:
    """The cycles of each sequence, from an empty pipeline."""
    command = ["llvm-mca-19", "-mtriple=aarch64", "-mcpu=cortex-a55", "-iterations=1"]
    command += ["-all-views=0", "-summary-view", "-call-latency=1"]
    # It has no timing for atomic instructions, of which a query has a handful.
    command += ["-skip-unsupported-instructions=lack-sched"]
    cycles: list[int] = []
    for start in range(0, len(sequences), REGIONS_PER_RUN):
        lines = []
        for sequence in sequences[start : start + REGIONS_PER_RUN]:
            body = (program.instructions[at] for stretch in sequence for at in stretch.addresses())
            lines += ["# LLVM-MCA-BEGIN", *body, "# LLVM-MCA-END"]
        report = subprocess.run(command, input="\n".join(lines), capture_output=True, text=True)
        cycles += map(int, re.findall(r"Total Cycles:\s+(\d+)", report.stdout))
        if len(cycles) != min(start + REGIONS_PER_RUN, len(sequences)):
            raise SystemExit(f"llvm-mca failed\n{report.stderr[-2000:]}")
    return cycles


def cycles_of(program: Program, stretches: list[Stretch]) -> list[int]:
    """What each of `stretches` adds to the time.

    The core runs in order, so that depends on little but the stretch before. Each distinct pair is
    scheduled once, which makes thousands of schedules do for millions of instructions.
    """
    singles, pairs = list(set(stretches)), list(set(pairwise(stretches)))
    alone = dict(zip(singles, scheduled(program, [[it] for it in singles]), strict=True))
    together = dict(zip(pairs, scheduled(program, pairs), strict=True))
    cycles = [alone[stretches[0]]]
    predictions: dict[int, Stretch] = {}
    for number, (before, stretch) in enumerate(pairwise(stretches), 1):
        history = hash(tuple(stretches[max(0, number - HISTORY) : number]))
        is_mispredicted = predictions.get(history) != stretch
        predictions[history] = stretch
        added = together[before, stretch] - alone[before]
        cycles.append(added + is_mispredicted * MISPREDICTION_CYCLES)
    return cycles
