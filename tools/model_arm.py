"""Model one search on four Cortex-A55 cores, beside a sync.

The search benchmark runs one query on one thread under qemu, which logs every instruction that it
executes. llvm-mca then schedules exactly those instructions. It assumes that every load hits the
cache and that every branch is predicted, so memory is charged apart, from the work that the query
reports. What the search would share among its helpers is then divided among the free cores.
"""

import argparse
import os
import re
import subprocess
from dataclasses import dataclass

CYCLES_PER_MS = 1.8e6
BYTES_PER_MS = 1.5e6
MISS_MS = 150e-6
# The sync has one core, and a quarter of the 4 GB/s that all share.
FREE_CORES = 3
FREE_BYTES_PER_MS = 3e6
# A search with a smaller budget stays on one thread, and waking the helpers takes this long.
SHARED_BUDGET = 30_000
WAKE_MS = 0.2
# One conditional branch in ten is taken to be mispredicted, at eight cycles.
CYCLES_PER_BRANCH = 0.8


@dataclass
class Program:
    """A disassembled executable."""

    instructions: dict[int, str]
    query_entry: int
    shared_entries: set[int]


def disassemble(path: str) -> Program:
    """Read the instructions, in a form that llvm-mca accepts."""
    command = ["aarch64-linux-gnu-objdump", "-d", "--no-show-raw-insn", path]
    listing = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    entry = re.search(r"^(\w+) <\S*timed_query\S*>:", listing, re.MULTILINE)
    if entry is None:
        raise SystemExit(f"{path} is not the search benchmark")
    instructions = {}
    for address, text in re.findall(r"^ +(\w+):\t(.*)", listing, re.MULTILINE):
        plain = re.sub(r"\w+ <.*>", ".", text.split("//")[0])
        # llvm-mca would charge a call a hundred cycles.
        instructions[int(address, 16)] = re.sub(r"^bl(r?)\b", r"b\1", plain)
    shared = re.findall(r"^(\w+) <\S*7Workers3run17\S*>:", listing, re.MULTILINE)
    return Program(instructions, int(entry[1], 16), {int(address, 16) for address in shared})


def trace(program: Program, command: list[str]) -> tuple[list[str], list[str], str]:
    """Return the last query's serial and shared instructions, and what the command printed."""
    emulator = ["qemu-aarch64", "-cpu", "cortex-a76", "-singlestep", "-d", "exec,nochain"]
    serial: list[str] = []
    shared: list[str] = []
    previous, query_end, shared_end = 0, None, None
    # With one core, the search starts no helpers.
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    with subprocess.Popen(
        emulator + command, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    ) as process:
        assert process.stdout
        assert process.stderr
        for line in process.stderr:
            if not line.startswith(b"Trace 0:"):
                continue
            address = int(line.split(b"/", 2)[1], 16)
            if address == program.query_entry:
                serial, shared, query_end = [], [], previous + 4
            elif address in program.shared_entries:
                shared_end = previous + 4
            elif address == query_end:
                query_end = None
            elif address == shared_end:
                shared_end = None
            if query_end is not None:
                (serial if shared_end is None else shared).append(program.instructions[address])
            previous = address
        return serial, shared, process.stdout.read().decode()


def cycles(instructions: list[str]) -> int:
    """Schedule the instructions on the modelled core."""
    command = ["llvm-mca-19", "-mtriple=aarch64", "-mcpu=cortex-a55", "-iterations=1"]
    command += ["-all-views=0", "-summary-view"]
    # It has no timing for atomic instructions, of which a query has a handful.
    command += ["-skip-unsupported-instructions=lack-sched"]
    source = "\n".join(instructions) + "\n"
    report = subprocess.run(command, input=source, stdout=subprocess.PIPE, text=True, check=True)
    branches = sum(text.startswith(("b.", "cb", "tbz", "tbnz")) for text in instructions)
    scheduled = int(re.findall(r"Total Cycles:\s+(\d+)", report.stdout)[0])
    return scheduled + round(branches * CYCLES_PER_BRANCH)


def reported(printed: str, name: str) -> int:
    """A figure that the benchmark printed."""
    return int(re.findall(rf"{name} (\d+)", printed)[-1])


def memory(printed: str) -> tuple[tuple[int, int], tuple[int, int]]:
    """The bytes and the misses of a query's serial work and of its shared, at 384 dimensions."""
    leaves, scanned, rescored = (reported(printed, it) for it in ("leaves", "scanned", "rescored"))
    # Every leaf, of about 180 rows, is estimated. Every branch is measured, and 160 leaves.
    estimated = reported(printed, "records:") // 180
    measured = estimated // 128 + 160
    serial = 56 * estimated + 512 * measured + 640 * rescored, 2 * measured + 4 * rescored
    # An opened leaf is measured too, and has two blocks of block centroids.
    shared = 56 * scanned + (512 + 1792) * leaves, scanned // 16 + 3 * leaves
    return serial, shared


def main() -> None:
    """Print the model of one query."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="search_bench, linked statically for aarch64")
    parser.add_argument("data", help="its folder of .npy files")
    parser.add_argument("index", help="an index that it has built, on any processor")
    parser.add_argument("kind", help="a kind of query")
    parser.add_argument("query", help="the query of that kind that it names as p99")
    options = parser.parse_args()
    command = [options.program, options.data, options.index, "--no-upkeep", "--passes=2"]
    command += ["--kinds", options.kind, "--query", options.query]
    serial, shared, printed = trace(disassemble(options.program), command)
    if not serial:
        raise SystemExit("the benchmark ran no query; run it alone to see why")
    (own_bytes, own_misses), (shared_bytes, shared_misses) = memory(printed)
    own_ms = cycles(serial) / CYCLES_PER_MS + own_misses * MISS_MS + own_bytes / BYTES_PER_MS
    shared_ms = cycles(shared) / CYCLES_PER_MS + shared_misses * MISS_MS
    alone = own_ms + shared_ms + shared_bytes / BYTES_PER_MS
    helped = own_ms + WAKE_MS + shared_ms / FREE_CORES + shared_bytes / FREE_BYTES_PER_MS
    print(f"{len(serial)} serial and {len(shared)} shared instructions; no overlap with memory")
    print(f"one core: {alone:.2f} ms, of which {own_ms:.2f} ms is serial")
    is_helped = reported(printed, "scanned") >= SHARED_BUDGET
    print(f"four cores, beside a sync: {helped if is_helped else alone:.2f} ms")


if __name__ == "__main__":
    main()
