"""Built indexes and their tuning, kept between runs because a 2M build takes minutes."""

import json
import shutil
import sys
import time
from pathlib import Path

from .datasets import Dataset
from .engines import Engine


def log(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


def folder_of(engine: Engine, dataset: Dataset) -> Path:
    return dataset.folder / engine.key


def build_seconds(engine: Engine, dataset: Dataset, threads: int) -> float:
    """How long the engine's index took to build, building it if it isn't there."""
    folder = folder_of(engine, dataset)
    note = folder.with_suffix(".built")
    if not note.exists():
        log(f"{dataset.name}: building {engine.name}")
        shutil.rmtree(folder, ignore_errors=True)
        folder.with_suffix(".recalls").unlink(missing_ok=True)
        folder.mkdir(parents=True)
        base = dataset.base()
        start = time.perf_counter()
        engine.build(base, folder, threads)
        note.write_text(json.dumps(time.perf_counter() - start))
    return float(json.loads(note.read_text()))
