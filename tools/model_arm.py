"""Model one search on a Cortex-A55.

The search benchmark runs one query under qemu, which logs every instruction that it executes.
llvm-mca then schedules exactly those instructions. It assumes that every load hits the cache and
that every branch is predicted, so memory is charged apart, from the work that the query reports.
"""

import argparse
import re
import subprocess
from dataclasses import dataclass

CYCLES_PER_MS = 1.8e6
BYTES_PER_MS = 1.5e6
MISS_MS = 150e-6
# One conditional branch in ten is taken to be mispredicted, at eight cycles.
CYCLES_PER_BRANCH = 0.8


@dataclass
class Program:
    """A disassembled executable."""

    instructions: dict[int, str]
    query_entry: int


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
    return Program(instructions, int(entry[1], 16))


def trace(program: Program, command: list[str]) -> tuple[list[str], str]:
    """Return the instructions of the command's last query, and what the command printed."""
    emulator = ["qemu-aarch64", "-cpu", "cortex-a76", "-singlestep", "-d", "exec,nochain"]
    executed: list[str] = []
    previous, resume = 0, None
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
                executed, resume = [], previous + 4
            if address == resume:
                resume = None
            if resume is not None:
                executed.append(program.instructions[address])
            previous = address
        return executed, process.stdout.read().decode()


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


def memory_ms(printed: str) -> float:
    """Charge for the bytes and misses of a query's reported work, at 384 dimensions."""
    leaves, scanned, rescored = (
        int(re.findall(rf"{name} (\d+)", printed)[-1]) for name in ("leaves", "scanned", "rescored")
    )
    # Routing estimates every leaf, of about 170 rows, and measures every branch and at most twice
    # the leaves that are opened. Each of those has two blocks of guides.
    estimated = int(re.findall(r"records: (\d+)", printed)[-1]) // 170
    measured = estimated // 128 + 12 + 2 * leaves
    size = 56 * scanned + 52 * estimated + 512 * measured + 1792 * leaves + 640 * rescored
    misses = scanned // 16 + leaves + 2 * measured + 4 * rescored
    return size / BYTES_PER_MS + misses * MISS_MS


def main() -> None:
    """Print the model of one query."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="search_bench, linked statically for aarch64")
    parser.add_argument("data", help="its folder of .npy files")
    parser.add_argument("index", help="an index that it has built, on any processor")
    parser.add_argument("query", help="the query that it names as p99")
    options = parser.parse_args()
    command = [options.program, options.data, options.index, "--query", options.query]
    executed, printed = trace(disassemble(options.program), [*command, "--no-upkeep", "--passes=2"])
    if not executed:
        raise SystemExit("the benchmark ran no query; run it alone to see why")
    compute, memory = cycles(executed) / CYCLES_PER_MS, memory_ms(printed)
    print(f"{len(executed)} instructions: {compute:.2f} ms at 1.8 GHz")
    print(f"memory, with no overlap: {memory:.2f} ms")
    print(f"total: {compute + memory:.2f} ms")


if __name__ == "__main__":
    main()
