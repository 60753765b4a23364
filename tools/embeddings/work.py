"""Worker processes, progress messages and Debian downloads."""

from __future__ import annotations

import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Chunk = TypeVar("Chunk")


def log(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


def worker_pool(jobs: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(jobs, mp_context=multiprocessing.get_context("spawn"))


def unpack_package(name: str, folder: Path) -> Path | None:
    """Unpack a Debian package under `folder`; None if apt can't supply it."""
    fetch = subprocess.run(
        ["apt-get", "download", name], cwd=folder, capture_output=True, text=True, check=False
    )
    if fetch.returncode != 0:
        log(f"skipping {name}: {fetch.stderr.strip()}")
        return None
    subprocess.run(["dpkg", "-x", next(folder.glob("*.deb")), folder / "root"], check=True)
    return folder / "root"


def package_file(name: str, pattern: str) -> bytes:
    """The contents of the file in a Debian package whose name matches `pattern`."""
    with tempfile.TemporaryDirectory() as folder:
        root = unpack_package(name, Path(folder))
        if root is None:
            sys.exit(f"can't fetch {name}: run `apt-get update` and try again")
        return next(path for path in root.rglob(pattern) if path.is_file()).read_bytes()


def unit_length(vectors: Floats) -> Floats:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), np.float32)


def embed_all(embed: Callable[[Chunk], Floats], chunks: Sequence[Chunk], jobs: int) -> Floats:
    """Embed the chunks, one single-threaded process a job, keeping their order."""
    parts = []
    with worker_pool(jobs) as pool:
        for done, part in enumerate(pool.map(embed, chunks), 1):
            parts.append(part)
            if done % max(1, len(chunks) // 10) == 0:
                log(f"embedded {done}/{len(chunks)} chunks")
    return np.concatenate(parts)
