"""`cellsync import`, on files as NumPy and PyArrow write them."""

import gzip
import json
import subprocess
import uuid
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.typing import NDArray

pytestmark = pytest.mark.usefixtures("cloud")

Floats = NDArray[np.float32]
Records = dict[str, tuple[bytes, Any]]


def imported(path: Path, *options: str) -> Records:
    """What a new region holds once `path` is imported."""
    region, out = path.stem, path.with_suffix(".export")
    for arguments in (["import", path, *options], ["export", out]):
        done = subprocess.run(["cellsync", *arguments, "--region", region], capture_output=True)
        if done.returncode != 0:
            raise ValueError(done.stderr.decode())
    rows = map(json.loads, out.read_bytes().splitlines())
    return {r["id"]: (np.array(r["vector"], np.float32).tobytes(), r["payload"]) for r in rows}


def numbered(vectors: NDArray[Any]) -> Records:
    return {str(n): (row.astype(np.float32).tobytes(), None) for n, row in enumerate(vectors)}


def test_npy_of_any_type_and_order(tmp_path: Path, vectors: Floats) -> None:
    for number, kind in enumerate(["<f2", ">f2", "<f4", ">f4", "<f8", ">f8", "i1", ">i8", "g"]):
        for order in ("C", "F"):
            array = np.array(vectors * 20, kind, order=order)
            np.save(path := tmp_path / f"{number}{order}.npy", array)
            assert imported(path) == numbered(array), (kind, order)


def test_column_major_npy_of_several_blocks_and_parts(tmp_path: Path) -> None:
    array = np.random.default_rng(2).integers(1, 9, (1100, 4096)).astype("f4", order="F")
    np.save(path := tmp_path / "wide.npy", array)
    assert imported(path) == numbered(array)


def test_npy_that_is_no_matrix_of_floats(tmp_path: Path, vectors: Floats) -> None:
    huge = vectors.astype("f8")
    huge[3, 2] = 1e300
    arrays = {
        "two-dimensional": vectors[0],
        "not plain numbers": vectors * 1j,
        "row 3": huge,
    }
    for cause, array in arrays.items():
        np.save(path := tmp_path / "bad.npy", array)
        with pytest.raises(ValueError, match=cause):
            imported(path)


def test_fvecs(tmp_path: Path, vectors: Floats) -> None:
    np.insert(vectors.view("<i4"), 0, 16, axis=1).tofile(path := tmp_path / "rows.fvecs")
    assert imported(path) == numbered(vectors)


def test_parquet_of_any_list_and_compression(tmp_path: Path, vectors: Floats) -> None:
    vectors = vectors.astype("f2")
    kinds = {
        "snappy": pa.list_(pa.float32()),
        "zstd": pa.list_(pa.float32(), 16),
        "gzip": pa.large_list(pa.float64()),
        "lz4": pa.list_(pa.float16()),
        "brotli": pa.list_(pa.float64(), 16),
    }
    for compression, kind in kinds.items():
        table = pa.table({"embedding": pa.array(list(vectors)).cast(kind)})
        path = tmp_path / f"{compression}.parquet"
        pq.write_table(table, path, compression=compression, row_group_size=64, data_page_size=500)
        assert imported(path) == numbered(vectors), compression


def test_other_fields_become_the_payload(tmp_path: Path, vectors: Floats) -> None:
    rows = [
        {"tags": ["a", "é"], "id": 7 * n, "vector": row.tolist(), "place": {"depth": n / 2}}
        for n, row in enumerate(vectors)
    ]
    expected = {
        str(row["id"]): (vector.tobytes(), {"tags": row["tags"], "place": row["place"]})
        for row, vector in zip(rows, vectors, strict=True)
    }
    pq.write_table(pa.Table.from_pylist(rows), path := tmp_path / "a.parquet", row_group_size=64)
    assert imported(path) == expected
    lines = "\r\n".join(map(json.dumps, rows)) + "\r\n\r\n"
    for encoding in ("utf-8", "utf-8-sig", "utf-16"):
        (path := tmp_path / f"{encoding}.jsonl").write_bytes(lines.encode(encoding))
        assert imported(path) == expected, encoding
    (packed := tmp_path / "packed.jsonl.gz").write_bytes(gzip.compress(lines.encode()))
    assert imported(packed) == expected
    with pytest.raises(ValueError, match='no row has the field "tag"'):
        imported(path, "--payload-fields", "tag")
    chosen = imported(path.rename(tmp_path / "chosen.jsonl"), "--payload-fields", "tags")
    assert chosen["7"][1] == {"tags": ["a", "é"]}


def test_a_parquet_payload_column_may_hold_json_text(tmp_path: Path) -> None:
    table = pa.table({"vector": [[1.0, 2.0]] * 3, "payload": ['{"a": 1}', "plain", None]})
    pq.write_table(table, path := tmp_path / "text.parquet")
    assert [imported_row[1] for _, imported_row in sorted(imported(path).items())] == [
        {"a": 1},
        "plain",
        None,
    ]


def test_parquet_values_keep_their_meaning(tmp_path: Path) -> None:
    name = uuid.UUID(int=1 << 100)
    columns = {
        "id": pa.array([name.bytes], pa.uuid()),
        "depth": pa.array([[0.1]], pa.list_(pa.float32())),
        "label": [b"valve"],
        "extra": pa.array(["[1]"], pa.json_()),
        "__index_level_0__": ["pandas"],
        "photo": [b"\xff"],
    }
    pq.write_table(pa.table({"vector": [[1.0, 2.0]], **columns}), path := tmp_path / "a.parquet")
    with pytest.raises(ValueError, match=r"row 0.*photo.*--payload-fields"):
        imported(path)
    records = imported(path, "--payload-fields", "depth,label,extra")
    assert records[str(name)][1] == {"depth": [0.1], "label": "valve", "extra": [1]}
    assert "pandas" in imported(path, "--id-field", "__index_level_0__", "--payload-fields")


def test_a_damaged_parquet_page_fails_its_checksum(tmp_path: Path) -> None:
    path = tmp_path / "a.parquet"
    options = {"compression": "none", "write_statistics": False, "write_page_checksum": True}
    pq.write_table(pa.table({"vector": [[1.0, 2.5]]}), path, **options)
    path.write_bytes(path.read_bytes().replace(np.float64(2.5).tobytes(), np.float64(3).tobytes()))
    with pytest.raises(ValueError, match="CRC"):
        imported(path)


def test_lines_of_bare_vectors(tmp_path: Path, vectors: Floats) -> None:
    (path := tmp_path / "bare.jsonl").write_text("\n".join(map(json.dumps, vectors.tolist())))
    assert imported(path) == numbered(vectors)


def test_bad_parquet_rows_are_named(tmp_path: Path) -> None:
    for bad in (None, [1.0, None], [1.0], [1.0, float("nan")]):
        pq.write_table(pa.table({"vector": [[1.0, 2.0], bad]}), path := tmp_path / "bad.parquet")
        with pytest.raises(ValueError, match="row 1"):
            imported(path)
