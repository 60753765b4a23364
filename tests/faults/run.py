"""Plays the scripts that once showed a bug on the real programs. docs/testing.md has the set-up.

A script exits 0 if the product is right, 1 while the bug is there, and 2 if its set-up fails.
Those named in open.txt must exit 1, and all others 0. Those in by-hand.txt run only when named.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
VERDICTS = {0: "right", 1: "bug", 2: "no set-up", None: "no answer"}


@dataclass
class Outcome:
    status: int | None
    """None if the script ran past its limit."""
    output: str
    seconds: float


def play(script: Path, limit_s: float) -> Outcome:
    threads = {"OMP_NUM_THREADS": "2", "OPENBLAS_NUM_THREADS": "2"}
    env = os.environ | threads | {"PYTHONPATH": str(HERE / "lib")}
    started, status = time.monotonic(), None
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(
            [sys.executable, "-B", "-u", script],
            cwd=HERE.parents[1],
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        try:
            status = process.wait(limit_s)
        except subprocess.TimeoutExpired:
            # This lets it unmount its disks.
            process.send_signal(signal.SIGINT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(20)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        output.seek(0)
        return Outcome(status, output.read().strip(), time.monotonic() - started)


def listed_in(name: str) -> set[Path]:
    lines = (line.partition("#")[0].strip() for line in (HERE / name).read_text().splitlines())
    scripts = {HERE / line for line in lines if line}
    if missing := [str(script) for script in scripts if not script.is_file()]:
        sys.exit(f"{name} names scripts that don't exist: {missing}")
    return scripts


def scripts_in(paths: list[Path]) -> list[Path]:
    by_hand = listed_in("by-hand.txt")
    usual = {it for it in HERE.glob("*/*.py") if it.parent.name != "lib"} - by_hand
    paths = [path.resolve() for path in paths]
    in_folders = {it for it in usual if any(it.is_relative_to(path) for path in paths)}
    return sorted(in_folders | by_hand.intersection(paths))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, default=[HERE], help="scripts or folders")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--limit-s", type=float, default=900, help="for each script")
    args = parser.parse_args()
    scripts, still_open = scripts_in(args.paths), listed_in("open.txt")
    readme = (HERE.parents[1] / "README.md").read_text()
    if unlisted := [it.name for it in still_open if it.name not in readme]:
        sys.exit(f"the README's known issues lack {unlisted}")
    if not scripts:
        sys.exit("no script is in those paths")
    # A job in a shell's background ignores Ctrl-C, and the scripts would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    surprises = 0
    with ThreadPoolExecutor(args.jobs) as pool:
        outcomes = pool.map(lambda script: play(script, args.limit_s), scripts)
        for script, outcome in zip(scripts, outcomes, strict=True):
            verdict, expected = VERDICTS.get(outcome.status, "crashed"), int(script in still_open)
            print(f"{verdict:9} {outcome.seconds:4.0f} s  {script.relative_to(HERE)}", flush=True)
            if outcome.status != expected:
                surprises += 1
                print(f"FAILED: expected '{VERDICTS[expected]}'\n{outcome.output[-1000:]}")
    print(f"{len(scripts) - surprises} of {len(scripts)} scripts ended as expected")
    sys.exit(surprises > 0)


if __name__ == "__main__":
    main()
