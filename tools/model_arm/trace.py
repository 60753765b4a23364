"""What one query executes and touches, as QEMU sees it."""

import os
import subprocess
from array import array
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from .program import Program

JUMP, LOAD, STORE, PREFETCH = b"JLSP"
PASSES = 16
"""Only the last is traced. A new process takes a few searches to stop expecting the disk."""


class Stretch(NamedTuple):
    """The instructions from a branch's target to the next branch that is taken."""

    first: int
    last: int

    def addresses(self) -> range:
        return range(self.first, self.last + 4, 4)


@dataclass(frozen=True)
class Trace:
    """Events in three columns: what happened, at which instruction, and to which address."""

    kinds: bytearray
    instructions: "array[int]"
    addresses: "array[int]"
    stretches: list[Stretch]
    """The one that each jump ends."""


def build_plugin(folder: Path) -> Path:
    source, plugin = Path(__file__).with_name("plugin.c"), folder / "plugin.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", plugin], check=True)
    return plugin


def record(program: Program, plugin: Path, arguments: list[str], core: int) -> Trace:
    """Trace a query. On one core, the search does all its work on one thread."""
    # QEMU 7.2 has no Cortex-A55. The A76 has the same instructions.
    command = ["taskset", "-c", str(core), "qemu-aarch64", "-cpu", "cortex-a76", "-d", "plugin"]
    command += [
        "-plugin",
        f"{plugin},entry={program.query_entry:#x},call={PASSES}",
        str(program.path),
    ]
    trace, first = Trace(bytearray(), array("I"), array("Q"), []), program.query_entry
    known: dict[tuple[int, int], Stretch] = {}
    complaints = b""
    with subprocess.Popen(
        [*command, *arguments, f"--passes={PASSES}"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
    ) as emulator:
        assert emulator.stderr
        for line in emulator.stderr:
            if line[:2] not in (b"J ", b"L ", b"S ", b"P "):
                complaints += line
                continue
            fields = line.split()
            kind, at, address = line[0], int(fields[1], 16), int(fields[2], 16)
            if kind == JUMP:
                trace.stretches.append(known.setdefault((first, at), Stretch(first, at)))
                first = address
            elif kind == PREFETCH:
                address = (address + int(fields[3], 16) + program.prefetch_offsets[at]) % 2**64
            trace.kinds.append(kind)
            trace.instructions.append(at)
            trace.addresses.append(address)
    if emulator.returncode or not trace.stretches:
        raise SystemExit(f"the benchmark ran no query under QEMU\n{os.fsdecode(complaints)}")
    return trace
