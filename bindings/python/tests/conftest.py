"""A real cloud for each test. The `cellsync` binary must be on the PATH."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from numpy.typing import NDArray

from cellsync.cloud import Cloud


@pytest.fixture
def cloud(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cloud]:
    monkeypatch.setenv("CELLSYNC_ADMIN_KEY", "a test's key")
    command = ["cellsync", "cluster", "--dir", str(tmp_path / "cloud"), "--nodes", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            monkeypatch.setenv("CELLSYNC_URL", process.stdout.readline().strip())
            subprocess.run(["cellsync", "collection", "--captures", "share"], check=True)
            yield Cloud()
        finally:
            process.terminate()


@pytest.fixture
def vectors() -> NDArray[np.float32]:
    return np.random.default_rng(1).standard_normal((200, 16), np.float32)
