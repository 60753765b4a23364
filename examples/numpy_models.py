"""Two real models in plain numpy, so that the examples need no deep learning framework.

Their weights come from Hugging Face. An app would run its model with its platform's runtime.
"""

import numpy as np
from huggingface_hub import hf_hub_download
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray
from PIL import Image
from safetensors.numpy import load_file
from tokenizers import Tokenizer

Floats = NDArray[np.float32]


class E5:
    """A BERT of 12 layers, with 133 MB of weights. Texts start with "query: " or "passage: "."""

    NAME = "intfloat/e5-small-v2"
    DIM, LAYERS, HEADS = 384, 12, 12

    def __init__(self) -> None:
        self.weights = load_file(hf_hub_download(self.NAME, "model.safetensors"))
        self.tokenizer = Tokenizer.from_file(hf_hub_download(self.NAME, "tokenizer.json"))
        self.tokenizer.no_padding()
        self.tokenizer.enable_truncation(512)

    def __call__(self, text: str) -> Floats:
        ids = self.tokenizer.encode(text).ids
        words, places, kinds = (
            self.weights[f"embeddings.{table}_embeddings.weight"]
            for table in ("word", "position", "token_type")
        )
        x = self._norm("embeddings", words[ids] + places[: len(ids)] + kinds[0])
        for layer in (f"encoder.layer.{number}" for number in range(self.LAYERS)):
            attended = self._attend(f"{layer}.attention.self", x)
            x = x + self._dense(f"{layer}.attention.output.dense", attended)
            x = self._norm(f"{layer}.attention.output", x)
            wide = self._dense(f"{layer}.intermediate.dense", x)
            gelu = wide / 2 * (1 + np.tanh(0.7978846 * wide * (1 + 0.044715 * wide * wide)))
            x = self._norm(f"{layer}.output", x + self._dense(f"{layer}.output.dense", gelu))
        return np.asarray(x.mean(axis=0))

    def _attend(self, name: str, x: Floats) -> Floats:
        query, key, value = (
            self._dense(f"{name}.{part}", x).reshape(len(x), self.HEADS, -1).swapaxes(0, 1)
            for part in ("query", "key", "value")
        )
        scores = query @ key.swapaxes(1, 2) / (self.DIM / self.HEADS) ** 0.5
        shares = np.exp(scores - scores.max(axis=2, keepdims=True))
        mixed = shares / shares.sum(axis=2, keepdims=True) @ value
        return np.asarray(mixed.swapaxes(0, 1).reshape(len(x), -1))

    def _dense(self, name: str, x: Floats) -> Floats:
        return np.asarray(x @ self.weights[f"{name}.weight"].T + self.weights[f"{name}.bias"])

    def _norm(self, name: str, x: Floats) -> Floats:
        scale, bias = (self.weights[f"{name}.LayerNorm.{part}"] for part in ("weight", "bias"))
        return np.asarray((x - x.mean(1, keepdims=True)) / x.std(1, keepdims=True) * scale + bias)


class ResNet18:
    """An image model with 47 MB of weights."""

    NAME = "timm/resnet18.a1_in1k"
    DIM = 512

    def __init__(self) -> None:
        self.weights = load_file(hf_hub_download(self.NAME, "model.safetensors"))

    def __call__(self, photo: Image.Image) -> Floats:
        pixels = np.asarray(photo.convert("RGB").resize((224, 224))) / 255
        x = ((pixels - [0.485, 0.456, 0.406]) / [0.229, 0.224, 0.225]).astype(np.float32)
        x = _windows(self._convolve("conv1", "bn1", x, 2).clip(0), 3, 2).max(axis=(3, 4))
        for block in (f"layer{layer}.{number}" for layer in (1, 2, 3, 4) for number in (0, 1)):
            stride = 2 if f"{block}.downsample.0.weight" in self.weights else 1
            y = self._convolve(f"{block}.conv1", f"{block}.bn1", x, stride).clip(0)
            if stride == 2:
                x = self._convolve(f"{block}.downsample.0", f"{block}.downsample.1", x, stride)
            x = (x + self._convolve(f"{block}.conv2", f"{block}.bn2", y, 1)).clip(0)
        return np.asarray(x.mean(axis=(0, 1)))

    def _convolve(self, name: str, norm: str, x: Floats, stride: int) -> Floats:
        kernels = self.weights[f"{name}.weight"]
        y = np.tensordot(_windows(x, kernels.shape[-1], stride), kernels, ([2, 3, 4], [1, 2, 3]))
        mean, variance, scale, bias = (
            self.weights[f"{norm}.{part}"]
            for part in ("running_mean", "running_var", "weight", "bias")
        )
        return np.asarray((y - mean) / np.sqrt(variance + 1e-5) * scale + bias)


def _windows(x: Floats, size: int, stride: int) -> Floats:
    padded = np.pad(x, [(size // 2, size // 2), (size // 2, size // 2), (0, 0)])
    windows = sliding_window_view(sliding_window_view(padded, size, 0), size, 1)
    return windows[::stride, ::stride]
