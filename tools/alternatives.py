"""cellsync, Qdrant Edge and ObjectBox as embedded indexes, each as a new user would set it up.

    pip install . qdrant-edge-py objectbox
    python tools/alternatives.py BASE.npy QUERIES.npy

It prints a Markdown table. No index is tuned.
"""

import argparse
import tempfile
import time
from collections.abc import Callable
from functools import partial
from importlib.metadata import version
from pathlib import Path
from typing import cast

import numpy as np
import objectbox
import qdrant_edge as qe
from numpy.typing import NDArray

import cellsync

K = 10
TAGS = 100
BATCH = 5000
ROUNDS = 3

Floats = NDArray[np.float32]
Search = Callable[[Floats, int | None], list[int]]
"""The rows nearest to a query, of all or of those with a tag."""


def batches(base: Floats) -> list[range]:
    return [range(start, min(start + BATCH, len(base))) for start in range(0, len(base), BATCH)]


def fill_cellsync(folder: Path, base: Floats) -> dict[str, Search]:
    device = cellsync.Device.open(folder, dim=base.shape[1])
    for rows in batches(base):
        device.add(base[rows], [{"tag": row % TAGS} for row in rows], map(str, rows))
    while device.status().busy:
        time.sleep(0.05)

    def search(query: Floats, tag: int | None) -> list[int]:
        found = device.search(query, K, filter=None if tag is None else {"tag": tag})
        return [int(id.removeprefix("local/")) for id in found.ids]

    return {"defaults": search}


def fill_qdrant(folder: Path, base: Floats) -> dict[str, Search]:
    config = qe.EdgeConfig(qe.EdgeVectorParams(base.shape[1], qe.Distance.Cosine))
    shard = qe.EdgeShard.create(str(folder), config)
    shard.update(qe.UpdateOperation.create_field_index("tag", qe.PayloadSchemaType.Integer))
    for rows in batches(base):
        points = [qe.Point(row, base[row].tolist(), {"tag": row % TAGS}) for row in rows]
        shard.update(qe.UpdateOperation.upsert_points(points))
    shard.optimize()
    shard.flush()

    def search(query: Floats, tag: int | None) -> list[int]:
        only = None if tag is None else qe.Filter([qe.FieldCondition("tag", qe.MatchValue(tag))])
        request = qe.SearchRequest(qe.Query.Nearest(query.tolist()), K, filter=only)
        return [cast(int, point.id) for point in shard.search(request)]

    return {"defaults": search}


def fill_objectbox(folder: Path, base: Floats) -> dict[str, Search]:
    index = objectbox.HnswIndex(base.shape[1], distance_type=objectbox.VectorDistanceType.COSINE)

    class Item:
        id = objectbox.Id()
        tag = objectbox.Int64(index=objectbox.Index())
        vector = objectbox.Float32Vector(index=index)

    entity = objectbox.Entity()(Item)
    store = objectbox.Store(directory=str(folder), model_json_file=str(folder / "model.json"))
    box = store.box(entity)
    for rows in batches(base):
        box.put([entity(tag=row % TAGS, vector=base[row]) for row in rows])

    def search(query: Floats, tag: int | None, asked: tuple[int, int] = (K, K)) -> list[int]:
        nearest = entity.vector.nearest_neighbors(query, asked[tag is not None])
        condition = nearest if tag is None else nearest & entity.tag.equals(tag)
        # Its ids count from 1.
        return [id - 1 for id, _ in box.query(condition).build().find_ids_with_scores()[:K]]

    # Its manual's way to better recall. A condition applies only to the neighbours asked for.
    wider = partial(search, asked=(10 * K, 2 * K * TAGS))
    return {"defaults": search, "asking for 100, or 2,000 with the filter": wider}


def measure(search: Search, base: Floats, queries: Floats, filtered: bool) -> str:
    """Recall, with ties as hits, and the median time of the median round."""
    tags = [number % TAGS if filtered else None for number in range(len(queries))]
    medians = []
    for _ in range(ROUNDS):
        times, answers = [], []
        for query, tag in zip(queries, tags, strict=True):
            start = time.perf_counter()
            answers.append(search(query, tag))
            times.append(time.perf_counter() - start)
        medians.append(np.median(times))
    hits = 0
    for scores, tag, rows in zip(queries @ base.T, tags, answers, strict=True):
        last = np.partition(scores if tag is None else scores[tag::TAGS], -K)[-K]
        hits += sum(scores[row] >= last - 1e-6 for row in rows if tag in (None, row % TAGS))
    return f"{hits / K / len(queries):.3f} | {np.median(medians) * 1e6:,.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base", type=Path, help="vectors of unit length")
    parser.add_argument("queries", type=Path)
    parser.add_argument("--rows", type=int, default=100_000)
    args = parser.parse_args()
    base = np.array(np.load(args.base, mmap_mode="r")[: args.rows], np.float32)
    queries = np.load(args.queries)[:1000].astype(np.float32)

    print("| Package | Search | Recall@10 | p50 µs | Filtered | p50 µs | Disk MB | Load s |")
    print("| --- " * 8 + "|")
    fills = {"cellsync": fill_cellsync, "qdrant-edge-py": fill_qdrant, "objectbox": fill_objectbox}
    for package, fill in fills.items():
        with tempfile.TemporaryDirectory() as folder:
            start = time.perf_counter()
            searches = fill(Path(folder), base)
            seconds = time.perf_counter() - start
            disk = sum(file.stat().st_blocks * 512 for file in Path(folder).rglob("*"))
            for label, search in searches.items():
                cells = [f"{package} {version(package)}", label]
                cells += [measure(search, base, queries, filtered) for filtered in (False, True)]
                print("|", " | ".join([*cells, f"{disk / 1e6:.0f}", f"{seconds:.0f}"]), "|")
            del searches, search


if __name__ == "__main__":
    main()
