"""cellsync as a user gets it: imported into a real cloud, seeded on a tablet, on its defaults."""

import os
import secrets
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from .cache import log
from .datasets import Dataset, Floats, K, Rows
from .engines import Engine, Setting

BUNDLE, TOKEN = "cellsync.bundle", "cellsync.token"


class Cellsync(Engine):
    name = "cellsync"
    module = "cellsync"

    def __init__(self, binary: Path) -> None:
        self.binary = binary

    def prepare(self, dataset: Dataset, threads: int) -> None:
        """Import the set into a real cloud, once, and keep the bundle that seeds its tablets."""
        bundle, token = (dataset.folder / name for name in (BUNDLE, TOKEN))
        if bundle.exists():
            return
        log(f"{dataset.name}: importing it into a cloud")
        env = os.environ | {
            "CELLSYNC_ADMIN_KEY": secrets.token_hex(),
            "RAYON_NUM_THREADS": str(threads),
        }

        def run(*arguments: str | Path) -> str:
            return subprocess.check_output([self.binary, *arguments], env=env, text=True).strip()

        dataset.folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory() as scratch:
            vectors = Path(scratch, "base.npy")
            np.save(vectors, dataset.base())
            command = [str(self.binary), "cluster", "--dir", scratch, "--nodes", "1"]
            with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as cloud:
                try:
                    assert cloud.stdout is not None
                    env["CELLSYNC_URL"] = cloud.stdout.readline().strip()
                    run("import", "--region", "bench", vectors)
                    token.write_text(run("enroll", "tablet", "--region", "bench"))
                    run("bundle", "--region", "bench", bundle)
                finally:
                    cloud.terminate()

    def build(self, base: Floats, folder: Path, threads: int) -> None:
        """Seed a tablet from the bundle, and wait until its upkeep has finished."""
        self.open(folder, seed=folder.with_name(BUNDLE))
        with self.device:
            self.settle()

    def settle(self) -> None:
        """Wait for upkeep, which gets no time on a core that searches keep busy."""
        while self.device.status().busy:
            time.sleep(0.05)

    def open(self, folder: Path, seed: Path | None = None) -> None:
        import cellsync

        token = folder.with_name(TOKEN).read_text()
        self.device = cellsync.Device.open(folder, token=token, seed=seed, auto_sync=False)

    def searcher(self, setting: Setting) -> Callable[[Floats], Any]:
        search = self.device.search
        return lambda query: search(query, K)

    def rows(self, answer: Any) -> Rows:
        return np.array(answer.ids, np.int64)
