"""Builds, tunes and times other engines beside cellsync, and prints the results as Markdown.

It needs `cargo build --release` and `pip install . -r tools/peers/requirements.txt`. The real
sets come from `python -m tools.embeddings`, as DATA/text, DATA/text-e5 and DATA/photos.
"""

import argparse
import json
import os
from pathlib import Path

from . import report
from .cache import folder_of
from .datasets import QUERIES, SIZES, Dataset
from .engines import peers
from .measure import Bench, compare, in_new_process
from .tablet import Cellsync


def main() -> None:
    cores, known = os.sched_getaffinity(0), {peer.key: peer for peer in peers()}
    parser = argparse.ArgumentParser(prog="python -m tools.peers", description=__doc__)
    add = parser.add_argument
    add("--sets", nargs="+", choices=SIZES, default=list(SIZES))
    add("--peers", nargs="+", choices=known, default=list(known))
    add("--kinds", nargs="+", help="such as held-out, typed-mix or word (default: all of a set's)")
    add("--queries", type=int, default=QUERIES, help="the most of each kind")
    add("--data", type=Path, default=Path("data"), help="the real sets' folder")
    add("--cache", type=Path, default=Path("data/peers"), help="for built indexes; needs 35 GB")
    add("--binary", type=Path, default=Path("target/release/cellsync"))
    # Off by default, as the old index would hide a change to how one is built. It saves the
    # seeding; that gain was not measured. Turn it on when only the search has changed. See
    # journal/peer-comparison.md.
    add("--reuse-tablet", action="store_true", help="search the last run's cellsync index again")
    add("--core", type=int, default=max(cores), help="the core to time on")
    add("--threads", type=int, default=min(8, len(cores)), help="for building and tuning")
    args = parser.parse_args()

    datasets = [Dataset(name, args.data, args.cache, args.queries) for name in args.sets]
    for dataset in datasets:
        if dataset.source and not (dataset.source / "DONE").exists():
            parser.error(f"{dataset.name} needs {dataset.source}, from tools.embeddings")
        if missing := set(args.kinds or ()) - set(dataset.kinds()):
            parser.error(f"{dataset.name} lacks {sorted(missing)}, and has {dataset.kinds()}")

    # The OpenBLAS in Faiss's wheel doesn't recognise newer processors, and then uses no SIMD.
    if "avx512f" in Path("/proc/cpuinfo").read_text():
        os.environ.setdefault("OPENBLAS_CORETYPE", "SkylakeX")

    ours, rivals = Cellsync(args.binary.resolve()), [known[key] for key in args.peers]
    for dataset in datasets:
        ours.prepare(dataset, args.threads)
        if not args.reuse_tablet:
            folder_of(ours, dataset).with_suffix(".built").unlink(missing_ok=True)
        bench, kinds = Bench(dataset, args.core, args.threads), args.kinds or dataset.kinds()
        result = in_new_process(compare, ours, rivals, bench, kinds)
        (dataset.folder / "result.json").write_text(json.dumps(result))
        print(report.markdown(dataset.name, result), flush=True)


if __name__ == "__main__":
    main()
