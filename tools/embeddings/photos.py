"""Sets of DINOv2 embeddings of Fashion-MNIST's product photos, with camera-style bursts."""

from __future__ import annotations

import gzip
import sys
import tempfile
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from . import layout
from .layout import QUERIES_PER_KIND, SEED
from .models import torch_model
from .work import Floats, embed_all, package_file, unit_length, unpack_package

MODEL = "facebook/dinov2-small"
PACKAGE = "dataset-fashion-mnist"
SCENES_PACKAGE = "mate-backgrounds"
# Sandals and bags. The base has none, so a photo of one is a query about a new thing.
NEW_CLASSES = (5, 8)
BURST_FRAMES = 50
KINDS = {
    "known": "another item of a class that the base holds",
    "burst": "a further frame of a burst that the base holds",
    "new": "an item of a class that the base lacks",
    "scene": "a part of a nature photo, which is unlike any record",
}


def labelled_images() -> tuple[Floats, NDArray[np.uint8]]:
    """All 70,000 images as [70000, 28, 28], from 0 to 1, and their classes."""

    def read(pattern: str, header: int) -> NDArray[np.uint8]:
        files = (package_file(PACKAGE, f"{part}-{pattern}*.gz") for part in ("train", "t10k"))
        return np.concatenate([np.frombuffer(gzip.decompress(f)[header:], np.uint8) for f in files])

    pixels = read("images", 16).reshape(-1, 28, 28)
    return pixels.astype(np.float32) / np.float32(255), read("labels", 8)


def burst_frame(image: Floats, rng: np.random.Generator) -> Floats:
    """A hand-held retake: up to a pixel of shift, 10% of exposure, and sensor noise."""
    frame = np.pad(image, 1)
    for axis, shift in enumerate(rng.uniform(-1, 1, 2)):
        frame = (1 - abs(shift)) * frame + abs(shift) * np.roll(frame, 1 if shift > 0 else -1, axis)
    frame = frame[1:-1, 1:-1] * rng.uniform(0.9, 1.1) + rng.normal(0, 0.01, image.shape)
    return np.clip(frame, 0, 1).astype(np.float32)


def scenes(count: int, pixels: int, rng: np.random.Generator) -> Floats:
    """Grey squares from nature photos, as a camera sees that points at nothing known."""
    from PIL import Image

    with tempfile.TemporaryDirectory() as folder:
        root = unpack_package(SCENES_PACKAGE, Path(folder))
        if root is None:
            sys.exit(f"can't fetch {SCENES_PACKAGE}: run `apt-get update` and try again")
        photos = [Image.open(path).convert("L") for path in sorted(root.rglob("nature/*.jpg"))]
    squares = []
    for number in range(count):
        photo = photos[number % len(photos)]
        side = int(min(photo.size) * rng.uniform(0.15, 1))
        left, top = (int(rng.integers(0, length - side + 1)) for length in photo.size)
        square = photo.resize((pixels, pixels), box=(left, top, left + side, top + side))
        squares.append(np.asarray(square, np.float32) / np.float32(255))
    return np.array(squares)


def embed_images(pixels: int, images: Floats) -> Floats:
    """Class-token embeddings of grey images, scaled to `pixels` a side."""
    import torch

    model = torch_model(MODEL)
    mean = torch.tensor([0.485, 0.456, 0.406]).view(1, 3, 1, 1)
    deviation = torch.tensor([0.229, 0.224, 0.225]).view(1, 3, 1, 1)
    parts = []
    for batch in torch.from_numpy(images).unsqueeze(1).split(10):
        scaled = torch.nn.functional.interpolate(batch, size=pixels, mode="bilinear")
        parts.append(model(pixel_values=(scaled - mean) / deviation).pooler_output.numpy())
    return unit_length(np.concatenate(parts))


def make(out: Path, n: int, bursts: int, pixels: int, jobs: int) -> None:
    """Write a set of `n` single photos and `bursts` bursts. Its plain queries show items."""
    rng = np.random.default_rng(SEED)
    images, classes = labelled_images()
    is_new = np.isin(classes, NEW_CLASSES)
    old = rng.permutation(images[~is_new])
    if n + QUERIES_PER_KIND + bursts > len(old):
        sys.exit(f"--n and --bursts can add up to {len(old) - QUERIES_PER_KIND} at most")
    subjects, known, singles, _ = np.split(old, np.cumsum([bursts, QUERIES_PER_KIND, n]))

    def frames(count: int) -> Floats:
        return np.array([burst_frame(subjects[frame % bursts], rng) for frame in range(count)])

    def embed(shots: Floats) -> Floats:
        chunks = [shots[start : start + 100] for start in range(0, len(shots), 100)]
        return embed_all(partial(embed_images, pixels), chunks, jobs)

    torch_model(MODEL)  # download once, before the workers start
    base = embed(rng.permutation(np.concatenate([singles, frames(bursts * BURST_FRAMES)])))
    new = rng.permutation(images[is_new])[:QUERIES_PER_KIND]
    queries = embed(np.concatenate([known, frames(QUERIES_PER_KIND), new]))
    all_queries = np.concatenate([queries, embed(scenes(QUERIES_PER_KIND, pixels, rng))])
    for (kind, source), rows in zip(KINDS.items(), np.split(all_queries, len(KINDS)), strict=True):
        layout.write_kind(out, kind, base, rows, [source] * len(rows))
    meta = {"model": MODEL, "pixels": pixels, "bursts": bursts, "frames_per_burst": BURST_FRAMES}
    layout.write_set(out, base, rng.permutation(queries), meta)
