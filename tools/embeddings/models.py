"""The embedding models, run on the CPU."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .layout import DIM
from .work import Floats, embed_all, unit_length

MAX_TOKENS = 96
TOKENS_PER_BATCH = 384

# Turns token ids of shape [batch, length] into states of shape [batch, length, DIM].
Encoder = Callable[[NDArray[np.int64]], Floats]


@cache
def onnx_encoder(name: str) -> Encoder:
    import onnxruntime
    from huggingface_hub import hf_hub_download

    onnxruntime.disable_telemetry_events()
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    file = hf_hub_download(name, "onnx/model.onnx")
    session = onnxruntime.InferenceSession(file, options, ["CPUExecutionProvider"])

    def encode(ids: NDArray[np.int64]) -> Floats:
        inputs = {
            "input_ids": ids,
            "attention_mask": np.ones_like(ids),
            "token_type_ids": np.zeros_like(ids),
        }
        return np.asarray(session.run(None, inputs)[0], np.float32)

    return encode


@cache
def torch_model(name: str) -> Any:
    import torch
    from transformers import AutoModel
    from transformers.utils import logging

    logging.disable_progress_bar()
    torch.set_num_threads(1)
    return AutoModel.from_pretrained(name).eval().requires_grad_(False)


def torch_encoder(name: str) -> Encoder:
    import torch

    model = torch_model(name)
    return lambda ids: model(input_ids=torch.from_numpy(ids)).last_hidden_state.numpy()


@dataclass(frozen=True)
class TextModel:
    """A sentence model, and the prefixes with which it was trained."""

    name: str
    load: Callable[[str], Encoder]
    query_prefix: str = ""
    passage_prefix: str = ""

    def embed_queries(self, texts: Sequence[str], jobs: int) -> Floats:
        return self._embed([self.query_prefix + text for text in texts], jobs)

    def embed_passages(self, texts: Sequence[str], jobs: int) -> Floats:
        return self._embed([self.passage_prefix + text for text in texts], jobs)

    def _embed(self, texts: list[str], jobs: int) -> Floats:
        self.load(self.name)  # download once, before the workers start
        size = min(2000, -(-len(texts) // jobs))
        chunks = [texts[start : start + size] for start in range(0, len(texts), size)]
        return embed_all(partial(mean_pooled, self), chunks, jobs)


@cache
def load_tokenizer(name: str) -> Any:
    from huggingface_hub import hf_hub_download
    from tokenizers import Tokenizer

    tokenizer = Tokenizer.from_file(hf_hub_download(name, "tokenizer.json"))
    tokenizer.no_padding()
    tokenizer.enable_truncation(MAX_TOKENS)
    return tokenizer


def mean_pooled(model: TextModel, texts: list[str]) -> Floats:
    """A batch holds texts of one token length, so nothing is padded."""
    encode, tokenizer = model.load(model.name), load_tokenizer(model.name)
    tokens = [tokenizer.encode(text).ids for text in texts]
    lengths = np.array([len(ids) for ids in tokens])
    vectors = np.empty((len(texts), DIM), np.float32)
    for length in np.unique(lengths):
        rows = np.flatnonzero(lengths == length)
        for batch in np.array_split(rows, -(-len(rows) * length // TOKENS_PER_BATCH)):
            vectors[batch] = encode(np.array([tokens[row] for row in batch], np.int64)).mean(axis=1)
    return unit_length(vectors)


MODELS = {
    model.name: model
    for model in (
        TextModel("Xenova/all-MiniLM-L6-v2", onnx_encoder),
        TextModel("intfloat/e5-small-v2", torch_encoder, "query: ", "passage: "),
    )
}
