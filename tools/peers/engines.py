"""The peers, each behind one interface."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from .datasets import DIM, Floats, K, Rows

TRAINING_ROWS = 650_000


class Setting(NamedTuple):
    """How hard a search tries. Recall rises with each."""

    effort: int
    """Lists probed, or the width of a graph's beam."""
    rescored: int
    """Candidates scored again in higher precision, or 0 where there is no such stage."""
    beam: int = 0
    """The least width of the search for lists, where they are found through a graph."""


class Engine(ABC):
    """An index that is built into a folder and searched one query at a time."""

    name: str
    module: str

    @property
    def key(self) -> str:
        """Its name in paths and flags."""
        return self.name.lower().replace(" ", "-")

    @abstractmethod
    def build(self, base: Floats, folder: Path, threads: int) -> None: ...

    @abstractmethod
    def open(self, folder: Path) -> None: ...

    @abstractmethod
    def searcher(self, setting: Setting) -> Callable[[Floats], Any]:
        """The call that is timed, on one thread. It takes one of `shaped(queries)`."""

    @abstractmethod
    def rows(self, answer: Any) -> Rows:
        """The rows of the base that a searcher's answer names."""

    def shaped(self, queries: Floats) -> list[Floats]:
        return list(queries)


class Peer(Engine):
    """An engine that needs tuning."""

    rescored_options: tuple[int, ...] = (0,)
    beam_options: tuple[int, ...] = (0,)
    least_effort = 1

    @abstractmethod
    def search_all(self, queries: Floats, setting: Setting, threads: int) -> Rows: ...

    @abstractmethod
    def describe(self, setting: Setting) -> str: ...


class Faiss(Peer):
    module = "faiss"

    def open(self, folder: Path) -> None:
        import faiss

        self.index = faiss.read_index(str(folder / "index"))

    @abstractmethod
    def tune(self, setting: Setting) -> None: ...

    def searcher(self, setting: Setting) -> Callable[[Floats], Any]:
        import faiss

        faiss.omp_set_num_threads(1)
        self.tune(setting)
        search = self.index.search
        return lambda query: search(query, K)

    def search_all(self, queries: Floats, setting: Setting, threads: int) -> Rows:
        import faiss

        faiss.omp_set_num_threads(threads)
        self.tune(setting)
        return np.asarray(self.index.search(queries, K)[1])

    def rows(self, answer: Any) -> Rows:
        return np.asarray(answer[1][0])

    def shaped(self, queries: Floats) -> list[Floats]:
        return list(queries[:, None, :])


class FaissHnsw(Faiss):
    name = "Faiss HNSW"
    least_effort = K

    def build(self, base: Floats, folder: Path, threads: int) -> None:
        import faiss

        faiss.omp_set_num_threads(threads)
        index = faiss.index_factory(DIM, "HNSW32,SQ8")
        index.hnsw.efConstruction = 128
        index.train(base[:TRAINING_ROWS])
        index.add(base)
        faiss.write_index(index, str(folder / "index"))

    def tune(self, setting: Setting) -> None:
        self.index.hnsw.efSearch = setting.effort

    def describe(self, setting: Setting) -> str:
        return f"efSearch {setting.effort}"


class FaissIvf(Faiss):
    """Inverted lists found through a graph, scanned by FastScan, and refined from 8-bit codes."""

    rescored_options = (20, 40, 80, 160, 320, 640)
    beam_options = (16, 64, 256, 1024)

    def __init__(self, name: str, rotation: str, codes: str) -> None:
        self.name, self.rotation, self.codes = name, rotation, codes

    def build(self, base: Floats, folder: Path, threads: int) -> None:
        import faiss

        faiss.omp_set_num_threads(threads)
        count = 2 ** round(math.log2(len(base) / 128))
        recipe = f"{self.rotation},IVF{count}_HNSW32,{self.codes},Refine(SQ8)"
        index = faiss.index_factory(DIM, recipe)
        index.train(base[:TRAINING_ROWS])
        # At its default width the graph of centroids puts many rows in the wrong list.
        lists = faiss.extract_index_ivf(index.base_index)
        faiss.downcast_index(lists.quantizer).hnsw.efSearch = 256
        index.add(base)
        faiss.write_index(index, str(folder / "index"))

    def tune(self, setting: Setting) -> None:
        import faiss

        lists = faiss.extract_index_ivf(self.index.base_index)
        lists.nprobe = min(setting.effort, lists.nlist)
        faiss.downcast_index(lists.quantizer).hnsw.efSearch = max(setting.beam, lists.nprobe)
        self.index.k_factor = setting.rescored / K

    def describe(self, setting: Setting) -> str:
        beam = max(setting.beam, setting.effort)
        return f"nprobe {setting.effort}, efSearch {beam}, refine {setting.rescored}"


class Scann(Peer):
    name = "ScaNN SOAR"
    module = "scann"
    rescored_options = (15, 20, 30, 50, 100, 200, 400)

    def build(self, base: Floats, folder: Path, threads: int) -> None:
        import scann

        leaves = 2 ** round(math.log2(3 * math.sqrt(len(base))))
        builder = scann.scann_ops_pybind.builder(base, K, "dot_product")
        builder.set_n_training_threads(threads)
        builder.tree(
            leaves,
            leaves // 20,
            training_sample_size=min(len(base), 250_000),
            spherical=True,
            quantize_centroids=True,
            soar_lambda=1.5,
            overretrieve_factor=2.0,
        )
        builder.score_ah(2, anisotropic_quantization_threshold=0.2).reorder(100, quantize=True)
        builder.build().serialize(str(folder), relative_path=True)

    def open(self, folder: Path) -> None:
        import scann

        self.index = scann.scann_ops_pybind.load_searcher(str(folder))

    def searcher(self, setting: Setting) -> Callable[[Floats], Any]:
        search, leaves, rescored = self.index.search, setting.effort, setting.rescored
        return lambda query: search(query, K, rescored, leaves)

    def search_all(self, queries: Floats, setting: Setting, threads: int) -> Rows:
        self.index.set_num_threads(threads)
        found, _ = self.index.search_batched_parallel(queries, K, setting.rescored, setting.effort)
        return np.asarray(found, np.int64)

    def rows(self, answer: Any) -> Rows:
        return np.asarray(answer[0], np.int64)

    def describe(self, setting: Setting) -> str:
        return f"leaves {setting.effort}, reorder {setting.rescored}"


class Usearch(Peer):
    module = "usearch"
    least_effort = K

    def __init__(self, dtype: str) -> None:
        self.name, self.dtype = f"USearch {dtype}", dtype

    def build(self, base: Floats, folder: Path, threads: int) -> None:
        from usearch.index import Index

        index = Index(ndim=DIM, metric="cos", dtype=self.dtype, connectivity=24, expansion_add=128)
        index.add(np.arange(len(base)), base, threads=threads)
        index.save(str(folder / "index"))

    def open(self, folder: Path) -> None:
        from usearch.index import Index

        self.index: Any = Index.restore(str(folder / "index"))

    def searcher(self, setting: Setting) -> Callable[[Floats], Any]:
        self.index.expansion_search = setting.effort
        search = self.index.search
        return lambda query: search(query, K, threads=1)

    def search_all(self, queries: Floats, setting: Setting, threads: int) -> Rows:
        self.index.expansion_search = setting.effort
        return np.asarray(self.index.search(queries, K, threads=threads).keys, np.int64)

    def rows(self, answer: Any) -> Rows:
        return np.asarray(answer.keys, np.int64)

    def describe(self, setting: Setting) -> str:
        return f"expansion {setting.effort}"


class SymphonyQg(Peer):
    name = "SymphonyQG"
    module = "rabitqlib"
    least_effort = K

    def build(self, base: Floats, folder: Path, threads: int) -> None:
        from rabitqlib import SymqgIndex

        # On unit vectors L2 ranks as cosine does, and spares each query a normalisation.
        index = SymqgIndex(DIM, nbits=8, max_degree=32, ef_construction=200, metric="l2", seed=1)
        index.add(base, num_threads=threads)
        index.save(folder / "index")

    def open(self, folder: Path) -> None:
        from rabitqlib import SymqgIndex

        self.index: Any = SymqgIndex.load(folder / "index")

    def searcher(self, setting: Setting) -> Callable[[Floats], Any]:
        search, width = self.index.search, setting.effort
        return lambda query: search(query, K, width)

    def search_all(self, queries: Floats, setting: Setting, threads: int) -> Rows:
        return np.asarray(self.index.search(queries, K, setting.effort, num_threads=threads)[0])

    def rows(self, answer: Any) -> Rows:
        return np.asarray(answer[0][0])

    def shaped(self, queries: Floats) -> list[Floats]:
        return list(queries[:, None, :])

    def describe(self, setting: Setting) -> str:
        return f"ef_search {setting.effort}"


def peers() -> list[Peer]:
    return [
        SymphonyQg(),
        FaissHnsw(),
        Scann(),
        Usearch("i8"),
        FaissIvf("Faiss IVF-PQ", "OPQ96", "PQ96x4fsr"),
        FaissIvf("Faiss IVF-RaBitQ", "RR", "RaBitQfs"),
    ]
