"""Search a manual on a tablet: embed it, import it, go offline, add a note, and reconnect.

The manual is the Python language reference, which comes with Python. The model is
all-MiniLM-L6-v2, a 90 MB download from Hugging Face.

    pip install . -r examples/requirements.txt
    python examples/manual_search.py
"""

import json
import os
import secrets
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from tokenizers import Tokenizer

import cellsync
from cellsync.cloud import Cloud

MODEL = "Xenova/all-MiniLM-L6-v2"
NOTE = "The gate of substation 12 sticks in the cold: lift it as you push."


class Embedder:
    def __init__(self) -> None:
        self.model = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"))
        self.tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json"))
        self.tokenizer.no_padding()

    def __call__(self, text: str) -> NDArray[np.float32]:
        ids = np.array([self.tokenizer.encode(text).ids])
        inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
        return np.asarray(self.model.run(None, inputs)[0][0].mean(axis=0))


def passages() -> dict[str, str]:
    """The manual's paragraphs of prose, each with its topic."""
    return {
        " ".join(paragraph.split()): topic
        for topic, text in topics.items()
        for paragraph in text.split("\n\n")
        if paragraph[:1].isalpha() and len(paragraph) > 150
    }


@contextmanager
def running_cloud(folder: Path) -> Iterator[str]:
    """A cloud of one node, for as long as the block lasts. It gives the node's URL."""
    command = ["cellsync", "cluster", "--dir", str(folder / "cloud"), "--nodes", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield process.stdout.readline().strip()
        finally:
            process.terminate()


def ask(tablet: cellsync.Device, embed: Embedder, question: str) -> None:
    found = tablet.search(embed(question), k=2)
    print(f"\n{question} ({found.took_us} microseconds)")
    for score, payload in zip(found.scores, found.payloads, strict=True):
        print(f"  {score:.2f} [{payload['topic']}] {payload['text'][:90]}")


def main(folder: Path) -> None:
    os.environ["CELLSYNC_ADMIN_KEY"] = secrets.token_hex()
    embed = Embedder()
    manual = folder / "manual.jsonl"
    with manual.open("w") as file:
        for text, topic in passages().items():
            record = {"vector": embed(text).tolist(), "topic": topic, "text": text[:1000]}
            print(json.dumps(record), file=file)

    with running_cloud(folder) as url:
        cloud = Cloud(url)
        cloud.set_collection(dim=384, model=MODEL)
        subprocess.run(
            ["cellsync", "import", "--url", url, "--region", "north", manual], check=True
        )
        token = cloud.enroll("tablet-1", "north")
        with cellsync.Device.open(folder / "tablet", cloud=url, token=token, model=MODEL) as tablet:
            print(f"At the depot, the tablet has synced {tablet.sync().count} passages.")

    # The cloud has stopped. The tablet opens, searches and adds all the same.
    with cellsync.Device.open(folder / "tablet", cloud=url, token=token, model=MODEL) as tablet:
        ask(tablet, embed, "When is unused memory given back?")
        tablet.add([embed(NOTE)], payloads=[{"topic": "note", "text": NOTE}])
        ask(tablet, embed, "How do I get the gate open in winter?")
        print(f"\nOffline, {tablet.status().pending} note waits to be sent.")

    with running_cloud(folder) as url:
        with cellsync.Device.open(folder / "tablet", cloud=url, token=token, model=MODEL) as tablet:
            print(f"Back at the depot, {tablet.sync().pending} wait.")
        for page in Cloud(url).captures("north"):
            for capture in page.captures:
                print(f"The cloud has {capture.id}: {capture.payload['text']}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
