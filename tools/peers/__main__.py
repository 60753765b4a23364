"""Builds, tunes and times Faiss, ScaNN and USearch beside cellsync, and updates docs/peers.md.

It needs `cargo build --release` and `pip install . -r tools/peers/requirements.txt`. The real
sets come from tools/make_real_embeddings.py, as DATA/text and DATA/photos.
"""

import argparse
import json
import multiprocessing
import os
import shutil
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import report
from .cache import folder_of
from .datasets import SIZES, Dataset
from .measure import Bench, compare
from .tablet import Cellsync


def main() -> None:
    cores = os.sched_getaffinity(0)
    parser = argparse.ArgumentParser(prog="python -m tools.peers", description=__doc__)
    parser.add_argument(
        "--sets", nargs="*", choices=SIZES, default=list(SIZES), help="to time anew"
    )
    parser.add_argument("--data", type=Path, default=Path("data"), help="the real sets' folder")
    parser.add_argument("--cache", type=Path, default=Path("data/peers"), help="needs 20 GB")
    parser.add_argument("--binary", type=Path, default=Path("target/release/cellsync"))
    parser.add_argument("--core", type=int, default=max(cores), help="the core to time on")
    parser.add_argument("--threads", type=int, default=min(8, len(cores)), help="for building")
    parser.add_argument("--page", type=Path, default=Path("docs/peers.md"))
    args = parser.parse_args()

    # The OpenBLAS in Faiss's wheel takes a processor newer than itself for one of 2004.
    if "avx512f" in Path("/proc/cpuinfo").read_text():
        os.environ.setdefault("OPENBLAS_CORETYPE", "SkylakeX")

    ours = Cellsync(args.binary.resolve())
    for name in args.sets:
        dataset = Dataset(name, args.data, args.cache)
        # The peers' indexes are kept, but ours must come from this build.
        folder_of(ours, dataset).with_suffix(".built").unlink(missing_ok=True)
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh:
            result = fresh.submit(compare, ours, Bench(dataset, args.core, args.threads)).result()
        shutil.rmtree(folder_of(ours, dataset))
        (dataset.folder / "result.json").write_text(json.dumps(result))
        print(report.markdown({name: result}), flush=True)

    saved = {name: args.cache / name / "result.json" for name in SIZES}
    report.write({n: json.loads(p.read_text()) for n, p in saved.items() if p.exists()}, args.page)


if __name__ == "__main__":
    main()
