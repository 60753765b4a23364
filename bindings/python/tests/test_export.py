"""`cellsync export`'s Parquet, as pandas and PyArrow read it."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
from numpy.typing import NDArray

from cellsync import Device
from cellsync.cloud import Cloud

PAYLOADS = [None, "text", '{"a": 1}', {"at": {"lat": 54.3}, "tags": ["é"]}, 2**70, {}]


@pytest.mark.parametrize("source", ["--region north", "--region north --captures", "--device t"])
def test_pandas_and_pyarrow_read_a_parquet_export(
    cloud: Cloud, tmp_path: Path, vectors: NDArray[np.float32], source: str
) -> None:
    cloud.set_collection(16)
    with Device.open(tmp_path / "t", cloud=cloud.url, token=cloud.enroll("t", "north")) as device:
        ids = device.add(vectors[:6], payloads=PAYLOADS, keys=list("abcdef"))
        device.sync()
    subprocess.run(["cellsync", "export", *source.split(), "out.parquet"], cwd=tmp_path, check=True)

    frame = pd.read_parquet(tmp_path / "out.parquet").sort_values("id")
    assert list(frame["id"]) == ids
    assert np.stack(list(frame["vector"])).tobytes() == vectors[:6].tobytes()
    assert [None if pd.isna(text) else json.loads(text) for text in frame["payload"]] == PAYLOADS
    others = [(field.name, str(field.type)) for field in pq.read_schema(tmp_path / "out.parquet")]
    of_feed = [("time", "timestamp[ms, tz=UTC]"), ("order", "string")]
    assert others[3:] == (of_feed if source != "--region north" else [])
