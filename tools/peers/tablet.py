"""cellsync as a user gets it: imported into a real cloud, synced to a tablet, on its defaults."""

import os
import secrets
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from .datasets import Floats, K, Rows
from .engines import Engine, Setting


class Cellsync(Engine):
    name = "cellsync"
    module = "cellsync"

    def __init__(self, binary: Path) -> None:
        self.binary = binary

    def build(self, base: Floats, folder: Path, threads: int) -> None:
        """Import, first download over loopback, and the tablet's maintenance until it is idle."""
        import cellsync

        env = os.environ | {
            "CELLSYNC_ADMIN_KEY": secrets.token_hex(),
            "RAYON_NUM_THREADS": str(threads),
        }

        def run(*arguments: str | Path) -> str:
            return subprocess.check_output([self.binary, *arguments], env=env, text=True).strip()

        with tempfile.TemporaryDirectory() as scratch:
            vectors = Path(scratch, "base.npy")
            np.save(vectors, base)
            command = [str(self.binary), "cluster", "--dir", scratch, "--nodes", "1"]
            with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as cloud:
                try:
                    assert cloud.stdout is not None
                    url = env["CELLSYNC_URL"] = cloud.stdout.readline().strip()
                    run("import", "--region", "bench", vectors)
                    vectors.unlink()
                    token = run("enroll", "tablet", "--region", "bench")
                    with cellsync.Device.open(
                        folder, cloud=url, token=token, auto_sync=False
                    ) as device:
                        device.sync(timeout_s=3600)
                        while device.status().busy:
                            time.sleep(0.05)
                finally:
                    cloud.terminate()
        (folder / "token").write_text(token)

    def open(self, folder: Path) -> None:
        import cellsync

        token = (folder / "token").read_text()
        self.device = cellsync.Device.open(folder, token=token, auto_sync=False)

    def searcher(self, setting: Setting) -> Callable[[Floats], Any]:
        search = self.device.search
        return lambda query: search(query, K)

    def rows(self, answer: Any) -> Rows:
        return np.array(answer.ids, np.int64)
