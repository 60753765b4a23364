"""Compare uniform scalar codes, a trellis, PQ and OPQ by recall@10 at each size.

Usage: compare_codes.py FOLDER, where FOLDER holds base.npy and queries.npy. Needs faiss-cpu.
Every scheme codes the same residuals from the same anchors, and every record is scored.
"""

import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import faiss
import numpy as np
from numpy.typing import NDArray

Rows = NDArray[np.float32]
ROWS = 100_000
SUBSETS = np.array([(r >> 2 & 1) + 2 * ((r ^ r >> 1 ^ r >> 3) & 1) for r in range(16)])


def uniform(residuals: Rows, bits: int) -> Rows:
    """Round to an even grid, with the best of eight scales for each record."""
    half = 2 ** (bits - 1)
    best = np.zeros_like(residuals)
    for share in np.linspace(0.7, 1.03, 8):
        step = np.abs(residuals).max(1, keepdims=True) * share / half + 1e-30
        trial = (np.clip(np.floor(residuals / step), -half, half - 1) + 0.5) * step
        better = ((trial - residuals) ** 2).sum(1) < ((best - residuals) ** 2).sum(1)
        best[better] = trial[better]
    return best


def trellis(residuals: Rows, bits: int) -> Rows:
    """Code as cellsync does, at one width."""
    t = (np.arange(2 << bits) + 0.5) / 2**bits - 1
    levels = (t * (0.53 + 0.47 * t**4)).astype(np.float32)
    scale = np.abs(residuals).max(1, keepdims=True) * 1.012 + 1e-30
    values = (residuals / scale).T.copy()
    subsets = [levels[j::4] for j in range(4)]
    nearest = np.stack([s[np.searchsorted((s[1:] + s[:-1]) / 2, values)] for s in subsets], 1)
    costs = np.full((8, len(residuals)), np.inf, np.float32)
    costs[0] = 0
    origins = []
    for value, choices in zip(values, nearest, strict=True):
        ways = costs.repeat(2, 0) + ((choices - value) ** 2)[SUBSETS]
        origins.append(ways[8:] < ways[:8])
        costs = np.minimum(ways[8:], ways[:8])
    state, rows = costs.argmin(0), np.arange(len(residuals))
    for i in reversed(range(len(values))):
        recent = state + 8 * origins[i][state, rows]
        values[i], state = nearest[i, SUBSETS[recent], rows], recent // 2
    return np.asarray(values.T * scale)


def trained(residuals: Rows, recipe: str) -> Rows:
    """Code with a Faiss codebook, and print what scoring 80 codes for one query costs."""
    index = faiss.index_factory(residuals.shape[1], recipe)
    index.train(residuals)
    index.add(residuals[:80])
    threads = faiss.omp_get_max_threads()
    faiss.omp_set_num_threads(1)
    start = time.perf_counter()
    for query in residuals[:200]:
        index.search(query[None], 10)
    print(f"  ({(time.perf_counter() - start) / 200 * 1e6:.0f} us for 80 codes)")
    faiss.omp_set_num_threads(threads)
    return np.asarray(index.sa_decode(index.sa_encode(residuals)))


def main() -> None:
    """Print one row for each scheme and size."""
    folder = Path(sys.argv[1])
    base, queries = np.load(folder / "base.npy", "r")[:ROWS], np.load(folder / "queries.npy")
    rotation = np.linalg.qr(np.random.default_rng(0).normal(size=[base.shape[1]] * 2))[0]
    base, queries = (base @ rotation).astype(np.float32), (queries @ rotation).astype(np.float32)
    cells = faiss.Kmeans(base.shape[1], len(base) // 1000, niter=10)
    cells.train(base)
    anchors = cells.centroids[cells.assign(base)[1]]
    tenth = np.partition(queries @ base.T, -10)[:, -10, None]
    schemes: dict[str, Callable[[Rows], Rows]] = {}
    for bits in range(4, 9):
        schemes[f"uniform, {bits} bits"] = partial(uniform, bits=bits)
        schemes[f"trellis, {bits} bits"] = partial(trellis, bits=bits)
    for recipe in ["PQ192x8", "OPQ192,PQ192x8", "PQ192x10", "PQ384x6", "PQ192x12", "PQ384x7"]:
        schemes[recipe] = partial(trained, recipe=recipe + "np")
    schemes["OPQ192,PQ192x12"] = partial(trained, recipe="OPQ192,PQ192x12np")
    for name, scheme in schemes.items():
        decoded = anchors + scheme(base - anchors)
        error = np.sqrt(((decoded - base) ** 2).sum(1).mean())
        decoded /= (decoded * base).sum(1, keepdims=True)
        hits = np.argpartition(queries @ decoded.T, -10)[:, -10:]
        recall = (np.einsum("qd,qkd->qk", queries, base[hits]) >= tenth - 3e-7).mean()
        print(f"{name:20} error {error:.4f} recall {recall:.4f}", flush=True)


if __name__ == "__main__":
    main()
