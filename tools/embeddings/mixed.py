"""A set that holds both text and photos, as a region of manuals, notes and photos does."""

from __future__ import annotations

import sys
from pathlib import Path

import numpy as np

from . import layout
from .layout import SEED


def make(out: Path, text: Path, photos: Path, n: int) -> None:
    """Write all the photos and enough text to make `n` rows, with both sets' kinds of query."""
    rng = np.random.default_rng(SEED)
    text_base, photo_base = layout.read_base(text), layout.read_base(photos)
    if n < len(photo_base):
        sys.exit(f"--n must be at least {len(photo_base)}, the number of photos")
    base = np.concatenate([text_base[: n - len(photo_base)], photo_base])
    rng.shuffle(base)
    for source in (photos, text):
        for sources in sorted((source / "kinds").glob("*.txt")):
            queries = np.load(sources.with_suffix(".npy"))
            layout.write_kind(out, sources.stem, base, queries, layout.read_lines(sources))
    queries = np.concatenate([np.load(source / "queries.npy")[:1000] for source in (text, photos)])
    meta = {
        "photos": len(photo_base),
        "models": [layout.read_meta(s)["model"] for s in (text, photos)],
    }
    layout.write_set(out, base, rng.permutation(queries), meta)
