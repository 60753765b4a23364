"""The sets that the engines are compared on. All vectors have unit length."""

import zlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from tools.embeddings import typed

Floats = NDArray[np.float32]
Rows = NDArray[np.int64]

K = 10
DIM = 384
SIZES = {
    "text-2m": 2_000_000,
    "clusters-2m": 2_000_000,
    "text-e5-500k": 500_000,
    "text-100k": 100_000,
    "clusters-100k": 100_000,
    "photos-100k": 100_000,
}
QUERIES = 2_000
HELD_OUT, TYPED_MIX = "held-out", "typed-mix"
CLUSTER_SIZE = 1_000
NOISE_LENGTH = 0.7
KEPT_NEIGHBOURS = 100
TIE = 1e-6


@dataclass(frozen=True)
class Dataset:
    """One of `SIZES`, with real sets under `data` and derived files under `cache`."""

    name: str
    data: Path
    cache: Path
    most_queries: int = QUERIES

    @property
    def size(self) -> int:
        return SIZES[self.name]

    @property
    def folder(self) -> Path:
        return self.cache / self.name

    def base(self) -> Floats:
        return self._vectors("base", self.size)

    @property
    def source(self) -> Path | None:
        """The folder of the real set, or None if the set is generated."""
        family = self.name.rpartition("-")[0]
        return None if family == "clusters" else self.data / family

    def kinds(self) -> list[str]:
        """The kinds of query that the set has."""
        files = (self.source / "kinds").glob("*.txt") if self.source else ()
        stored = sorted(file.stem for file in files)
        mix = [TYPED_MIX] if typed.KINDS.keys() <= set(stored) else []
        return list(dict.fromkeys([HELD_OUT, *mix, *stored]))

    def queries(self, kind: str) -> Floats:
        return self._all_queries(kind)[: self.most_queries]

    def _all_queries(self, kind: str) -> Floats:
        if kind == HELD_OUT or self.source is None:
            return np.array(self._vectors("queries", QUERIES))
        if kind != TYPED_MIX:
            return np.asarray(np.load(self.source / "kinds" / f"{kind}.npy"))
        in_turn = np.stack([self._all_queries(part) for part in typed.KINDS], axis=1)
        return in_turn.reshape(-1, DIM)[:QUERIES]

    def _vectors(self, part: str, count: int) -> Floats:
        if self.source:
            return np.asarray(np.load(self.source / f"{part}.npy", mmap_mode="r")[:count])
        shape = (self.size // CLUSTER_SIZE, DIM)
        centres = unit(np.random.default_rng(1).standard_normal(shape, np.float32))
        rng = np.random.default_rng(2 if part == "base" else 3)
        vectors = rng.standard_normal((count, DIM), np.float32)
        for block in np.array_split(vectors, -(-count // 50_000)):
            chosen = centres[rng.integers(len(centres), size=len(block))]
            block[:] = unit(chosen + block * np.float32(NOISE_LENGTH / DIM**0.5))
        return vectors

    def cache_name(self, kind: str) -> str:
        """Names what is kept about a kind, so that nothing outlives a change to its queries."""
        return f"{kind}-{zlib.crc32(self.queries(kind).tobytes()):08x}"

    def right_answers(self, kind: str) -> Rows:
        """Each query's true top `K` and the rows that tie with the last, padded with -2."""
        path = self.folder / f"{self.cache_name(kind)}.truth.npy"
        if not path.exists():
            base, queries = self.base(), self.queries(kind)
            right = np.empty((len(queries), KEPT_NEIGHBOURS), np.int64)
            for start in range(0, len(queries), 100):
                for query, scores in enumerate(queries[start : start + 100] @ base.T, start):
                    best = np.argpartition(scores, -KEPT_NEIGHBOURS)[-KEPT_NEIGHBOURS:]
                    last = np.sort(scores[best])[-K]
                    right[query] = np.where(scores[best] >= last - TIE, best, -2)
            self.folder.mkdir(parents=True, exist_ok=True)
            np.save(path, right)
        return np.asarray(np.load(path))


def unit(vectors: Floats) -> Floats:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), np.float32)


def recall(found: Rows, right: Rows) -> float:
    """Mean recall at `K`. A row that is returned twice counts once."""
    hits = (right[:, :, None] == found[:, None, :]).any(axis=2)
    return float(hits.sum() / (K * len(found)))
