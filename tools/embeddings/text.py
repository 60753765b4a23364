"""Sets of English passages, and the kinds of query that are asked of them."""

from __future__ import annotations

import sys
from collections import Counter
from collections.abc import Collection
from functools import partial
from pathlib import Path
from random import Random

import numpy as np

from . import layout, passages, typed
from .layout import QUERIES_PER_KIND, SEED, TRUTH_K
from .models import MODELS, TextModel
from .work import Floats, log, unit_length, worker_pool

DERIVED_KINDS = ("held-out", "random", "mean-of-five", "noisy")
KINDS = (*typed.KINDS, *DERIVED_KINDS)


def make(out: Path, n: int, queries: int, model: TextModel, cache: Path, jobs: int) -> None:
    cache.mkdir(parents=True, exist_ok=True)
    source: dict[str, str] = {}
    with worker_pool(jobs) as pool:
        found = pool.map(partial(passages.package_passages, cache), passages.PACKAGES)
        for name, texts in zip(passages.PACKAGES, found, strict=True):
            source.update(dict.fromkeys(texts, name))
    texts = passages.distinct(source)
    log(f"{len(texts)} distinct passages")
    if len(texts) < queries + TRUTH_K:
        sys.exit("too few passages: run `apt-get update` and try again")
    if len(texts) < queries + n:
        log(f"not enough text for --n {n}; using all of it")
    Random(SEED).shuffle(texts)
    del texts[queries + n :]

    vectors = model.embed_passages(texts, jobs)
    layout.write_lines(out / "queries.txt", texts[:queries])
    layout.write_lines(out / "base.txt", texts[queries:])
    meta = {"model": model.name, "sources": dict(Counter(source[t] for t in texts).most_common())}
    layout.write_set(out, vectors[queries:], vectors[:queries], meta)
    add_kinds(out, KINDS, jobs)


def add_kinds(folder: Path, kinds: Collection[str], jobs: int) -> None:
    """Write these kinds of query for the text set in `folder`. Each has a seed of its own."""
    base = layout.read_base(folder)
    model = MODELS[layout.read_meta(folder)["model"]]
    for kind in kinds:
        rng = Random(f"{SEED} {kind}")
        if kind in typed.KINDS:
            sources = typed.distinct_queries(typed.KINDS[kind], QUERIES_PER_KIND, rng)
            queries = model.embed_queries(sources, jobs)
        else:
            queries, sources = derived_queries(folder, kind, rng.getrandbits(64))
        layout.write_kind(folder, kind, base, queries, sources)


def derived_queries(folder: Path, kind: str, seed: int) -> tuple[Floats, list[str]]:
    """Queries that are computed from the set's held-out passages, and what each was made from."""
    rng = np.random.default_rng(seed)
    held_out: Floats = np.load(folder / "queries.npy")
    texts = layout.read_lines(folder / "queries.txt")
    count = min(QUERIES_PER_KIND, len(held_out))
    noise = unit_length(rng.standard_normal((count, held_out.shape[1]), np.float32))
    if kind == "held-out":
        return held_out[:count], texts[:count]
    if kind == "random":
        return noise, ["a random direction"] * count
    if kind == "noisy":
        return unit_length(held_out[-count:] + 2 * noise), texts[-count:]
    groups = rng.integers(len(held_out), size=(count, 5))
    sources = [" | ".join(texts[row] for row in group) for group in groups]
    return unit_length(held_out[groups].mean(axis=1)), sources
