"""The search benchmark for aarch64: its instructions, and the functions that they came from."""

import json
import os
import re
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

TRIPLE = "aarch64-unknown-linux-gnu"
QUERY = "timed_query"
"""The benchmark's function that runs one query."""

CRATES = re.escape(str(Path(__file__).resolve().parents[2] / "crates"))
OUR_SOURCE = re.compile(rf"{CRATES}/(\w+)/(?:src|examples)/(.*?)(/mod)?\.rs$")
PREFETCH = re.compile(r"prfu?m\t\w+, \[x(\d+)(?:, x(\d+)|, #(-?\d+))?\]")
STORE_PAIR_BELOW_STACK = 0xA93F03E0
ZERO_REGISTER = 31


def build(*flags: str, **env: str) -> Path:
    """Build the benchmark, and return its path."""
    command = ["cargo", "build", "--quiet", "--release", "--message-format=json-render-diagnostics"]
    command += ["-p", "cellsync-index", "--example", "search_bench", *flags]
    messages = subprocess.check_output(command, env=os.environ | env, text=True).splitlines()
    return Path(next(filter(None, (json.loads(it).get("executable") for it in messages[::-1]))))


def build_for_arm(rustc: str) -> Path:
    """The line tables change no instruction, and tell which function each was inlined from."""
    return build(
        f"--target={TRIPLE}",
        RUSTC=rustc,
        RUSTFLAGS="-C target-feature=+crt-static",
        CARGO_PROFILE_RELEASE_DEBUG="line-tables-only",
        CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER="aarch64-linux-gnu-gcc",
    )


class Function(NamedTuple):
    file: str
    """Its source, such as `index/search/scan`, or nothing if it is a library's."""
    name: str

    @classmethod
    def of(cls, frame: dict[str, str]) -> "Function":
        ours = OUR_SOURCE.match(frame["FileName"])
        path = re.sub(r"::h[0-9a-f]{16}.*|(?<=[\w}])<.*", "", frame["FunctionName"])
        return cls(f"{ours[1]}/{ours[2]}" if ours else "", path.rpartition("::")[2])


@dataclass(frozen=True)
class Program:
    """A static executable, disassembled into the form that llvm-mca accepts."""

    path: Path
    instructions: dict[int, str]
    query_entry: int
    prefetch_offsets: dict[int, int]
    """What each prefetch adds to its registers."""

    @classmethod
    def traceable(cls, original: Path, path: Path) -> "Program":
        """Copy `original` to `path`, with each prefetch replaced by a store of its registers.

        QEMU ignores prefetches, and a plugin can't read registers, but it can read what is stored.
        """
        command = ["aarch64-linux-gnu-objdump", "-dF", "--no-show-raw-insn", str(original)]
        listing = subprocess.check_output(command, text=True)
        query = re.search(rf"^(\w+) <\S*{QUERY}\S*> \(File Offset: (\w+)", listing, re.MULTILINE)
        if query is None:
            raise SystemExit(f"{original} has no function {QUERY}")
        entry, image = int(query[1], 16), bytearray(original.read_bytes())
        load_address = entry - int(query[2], 16)
        instructions, prefetch_offsets = {}, {}
        for label, text in re.findall(r"^ +(\w+):\t(.*)", listing, re.MULTILINE):
            address = int(label, 16)
            instructions[address] = re.sub(r"\w+ <.*", ".", text.split("//")[0]).strip()
            if prefetch := PREFETCH.match(text):
                base, index = int(prefetch[1]), int(prefetch[2] or ZERO_REGISTER)
                word, at = STORE_PAIR_BELOW_STACK | index << 10 | base, address - load_address
                image[at : at + 4] = word.to_bytes(4, "little")
                prefetch_offsets[address] = int(prefetch[3] or 0)
        path.write_bytes(image)
        path.chmod(0o755)
        return cls(path, instructions, entry, prefetch_offsets)

    def origins(self, addresses: Iterable[int]) -> dict[int, list[Function]]:
        """For each address, the functions that were inlined there, innermost first."""
        command = ["llvm-symbolizer-19", f"--obj={self.path}", "--output-style=JSON"]
        asked = "".join(f"{address:#x}\n" for address in addresses)
        answers = subprocess.check_output(command, input=asked, text=True).splitlines()
        return {
            int(answer["Address"], 16): [Function.of(frame) for frame in answer["Symbol"]]
            for answer in map(json.loads, answers)
        }
