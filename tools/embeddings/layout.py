"""The files of a set.

base.npy              float32 [n, 384], unit length, shuffled
queries.npy           float32 [q, 384], unit length, never in the base
truth.npy             int32 [q, 100], rows of base.npy by falling inner product
kinds/KIND.npy        float32 [1000, 384], one kind of query
kinds/KIND.truth.npy  int32 [1000, 100], as truth.npy
kinds/KIND.txt        what each query was made from, one a line
meta.json             how the set was made
DONE                  written last
"""

from __future__ import annotations

import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .work import Floats, log

DIM = 384
TRUTH_K = 100
QUERIES_PER_KIND = 1000
SEED = 20240601


def exact_neighbours(base: Floats, queries: Floats) -> NDArray[np.int32]:
    truth = np.empty((len(queries), TRUTH_K), np.int32)
    for start in range(0, len(queries), 250):
        for row, scores in enumerate(queries[start : start + 250] @ base.T, start):
            best = np.flatnonzero(scores >= np.partition(scores, -TRUTH_K)[-TRUTH_K])
            truth[row] = best[np.argsort(-scores[best], kind="stable")[:TRUTH_K]]
    return truth


def read_base(folder: Path) -> Floats:
    base: Floats = np.load(folder / "base.npy", mmap_mode="r")
    return base


def read_meta(folder: Path) -> dict[str, Any]:
    meta: dict[str, Any] = json.loads((folder / "meta.json").read_text())
    return meta


def read_lines(path: Path) -> list[str]:
    return path.read_text("utf-8").splitlines()


def write_lines(path: Path, lines: Sequence[str]) -> None:
    path.write_text("\n".join(lines) + "\n", "utf-8")


def write_set(folder: Path, base: Floats, queries: Floats, meta: dict[str, Any]) -> None:
    np.save(folder / "base.npy", base)
    np.save(folder / "queries.npy", queries)
    np.save(folder / "truth.npy", exact_neighbours(base, queries))
    meta = {"n": len(base), "queries": len(queries), "seed": SEED, **meta}
    (folder / "meta.json").write_text(json.dumps(meta, indent=1) + "\n")
    log(f"wrote {len(base)} vectors and {len(queries)} queries to {folder}")


def write_kind(
    folder: Path, kind: str, base: Floats, queries: Floats, sources: Sequence[str]
) -> None:
    """Write one kind of query with its exact neighbours in `base`, and log how hard it is."""
    kinds = folder / "kinds"
    kinds.mkdir(parents=True, exist_ok=True)
    truth = exact_neighbours(base, queries)
    np.save(kinds / f"{kind}.truth.npy", truth)
    write_lines(kinds / f"{kind}.txt", sources)
    np.save(kinds / f"{kind}.npy", queries)
    first, tenth = ((base[truth[:, rank]] * queries).sum(axis=1).mean() for rank in (0, 9))
    log(f"{kind}: mean cosine {first:.2f} to the first hit and {tenth:.2f} to the tenth")
