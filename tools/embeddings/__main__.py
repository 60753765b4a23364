"""Build sets of real 384-dimension embeddings, with exact nearest neighbours.

Run it from the repository's root, as `python -m tools.embeddings COMMAND`. `layout.py` lists the
files of a set.

It needs apt-get (after `apt-get update`), dpkg, and the Python packages in requirements.txt. No
Debian package is installed.
"""

from __future__ import annotations

import argparse
import os
from pathlib import Path

from threadpoolctl import threadpool_limits

from . import mixed, photos, text
from .layout import TRUTH_K
from .models import MODELS


def positive(value: str) -> int:
    if int(value) < 1:
        raise argparse.ArgumentTypeError("must be at least 1")
    return int(value)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, summary: str) -> argparse.ArgumentParser:
        added = commands.add_parser(name, help=summary, description=summary)
        added.add_argument("--out", type=Path, required=True, help="the set's folder")
        added.add_argument("--jobs", type=positive, default=len(os.sched_getaffinity(0)))
        return added

    add = command("text", "English passages from Debian packages, with typed queries").add_argument
    add("--n", type=positive, default=200_000, help="base passages")
    add("--queries", type=positive, default=2000, help="held-out passages")
    add("--model", choices=MODELS, default=next(iter(MODELS)))
    add("--cache", type=Path, help="folder for extracted text (default OUT/cache)")
    add = command("kinds", "add kinds of query to a text set that exists").add_argument
    add("--kinds", nargs="+", choices=text.KINDS, default=text.KINDS)
    add = command("photos", "product photos and camera-style bursts").add_argument
    add("--n", type=positive, default=50_000, help="single photos")
    add("--bursts", type=positive, default=1000, help=f"bursts of {photos.BURST_FRAMES} frames")
    add("--pixels", type=int, choices=(56, 84, 112, 224), default=112)
    add = command("mixed", "a set of photos, filled up with a set of text").add_argument
    add("--text", type=Path, required=True)
    add("--photos", type=Path, required=True)
    add("--n", type=positive, default=2_000_000, help="rows in all")

    args = parser.parse_args()
    if getattr(args, "n", TRUTH_K) < TRUTH_K:
        parser.error(f"--n must be at least {TRUTH_K}")
    return args


def main() -> None:
    args = parse()
    os.environ.update(HF_HUB_DISABLE_TELEMETRY="1", TOKENIZERS_PARALLELISM="false")
    threadpool_limits(args.jobs)
    if args.command == "kinds":
        text.add_kinds(args.out, args.kinds, args.jobs)
        return
    args.out.mkdir(parents=True, exist_ok=True)
    (args.out / "DONE").unlink(missing_ok=True)
    if args.command == "text":
        cache = args.cache or args.out / "cache"
        text.make(args.out, args.n, args.queries, MODELS[args.model], cache, args.jobs)
    elif args.command == "photos":
        photos.make(args.out, args.n, args.bursts, args.pixels, args.jobs)
    else:
        mixed.make(args.out, args.text, args.photos, args.n)
    (args.out / "DONE").touch()


if __name__ == "__main__":
    main()
