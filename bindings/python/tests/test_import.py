"""`cellsync import`, on files as NumPy, pandas and PyArrow write them."""

import datetime
import gzip
import http.client
import http.server
import json
import os
import subprocess
import threading
import uuid
import zipfile
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.typing import NDArray

pytestmark = pytest.mark.usefixtures("cloud")

Floats = NDArray[np.float32]
Records = dict[str, tuple[bytes, Any]]


def imported(path: Path, *options: str) -> Records:
    """What a new region holds once `path` is imported."""
    region, out = uuid.uuid4().hex, path.with_suffix(".export")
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


def labelled(vectors: Floats, ids: Any, payloads: Any = None) -> Records:
    payloads = [None] * len(vectors) if payloads is None else payloads
    rows = zip(ids, vectors, payloads, strict=True)
    return {str(label): (vector.tobytes(), payload) for label, vector, payload in rows}


def test_parquet_with_empty_pages_keeps_every_row(tmp_path: Path) -> None:
    wide = np.random.default_rng(0).standard_normal((120, 1536), np.float32)
    table = pa.table({"id": range(120), "vector": list(wide)})
    pq.write_table(table, path := tmp_path / "a.parquet", row_group_size=50, data_page_size=1024)
    assert imported(path) == numbered(wide)


def test_parquet_vectors_of_integers_or_text(tmp_path: Path, vectors: Floats) -> None:
    whole = (vectors * 20).astype("i1")
    for column in (list(whole), list(whole.astype("i8")), [str(row.tolist()) for row in whole]):
        pq.write_table(pa.table({"vector": column}), path := tmp_path / "a.parquet")
        assert imported(path) == numbered(whole)


def test_parquet_with_a_column_for_each_value(tmp_path: Path, vectors: Floats) -> None:
    frame = pd.DataFrame(vectors).add_prefix("emb_").sort_index(axis=1)
    frame.assign(kind="mast").to_parquet(path := tmp_path / "a.parquet")
    assert imported(path) == labelled(vectors, range(200), [{"kind": "mast"}] * 200)


def test_a_frames_index_gives_the_ids(tmp_path: Path, vectors: Floats) -> None:
    frame = pd.DataFrame({"vector": list(vectors)})
    indexes = [
        pd.RangeIndex(200),
        pd.RangeIndex(1, 201, name="id"),
        pd.RangeIndex(900, 300, -3),
        pd.Index(np.arange(200) ** 2),
        pd.Index([f"pole-{n}" for n in range(200)]),
    ]
    for index in indexes:
        frame.set_index(index).to_parquet(parquet := tmp_path / "a.parquet")
        frame.set_index(index).map(np.ndarray.tolist).to_csv(csv := tmp_path / "a.csv")
        assert imported(parquet) == imported(csv) == labelled(vectors, index)

    frame.set_index(pd.RangeIndex(5, 205, name="asset")).to_parquet(parquet)
    payloads = [{"asset": n} for n in range(5, 205)]
    assert imported(parquet) == labelled(vectors, range(5, 205), payloads)
    assert imported(parquet, "--first-id", "0") == labelled(vectors, range(200), payloads)
    pd.concat([frame[:100], frame[100:].reset_index(drop=True)]).to_parquet(parquet)
    with pytest.raises(ValueError, match=r"(?s)--first-id 0.*row 100"):
        imported(parquet)
    assert imported(parquet, "--first-id", "0") == numbered(vectors)


def test_parquet_numbers_and_times_have_one_form(tmp_path: Path) -> None:
    when, name = datetime.datetime(2024, 3, 5, 14, 7, 9), uuid.UUID(int=1 << 100)
    local = "2024-03-05T14:07:09"
    values: list[tuple[Any, Any, Any]] = [
        *((when, pa.timestamp(unit), local) for unit in ("s", "ms", "us", "ns")),
        (when.replace(tzinfo=datetime.UTC), pa.timestamp("us", "Asia/Tokyo"), local + "Z"),
        (when.replace(microsecond=500_000), pa.timestamp("ns"), "2024-03-05T14:07:09.500"),
        (when.date(), pa.date32(), "2024-03-05"),
        (when.date(), pa.date64(), "2024-03-05"),
        (when.time(), pa.time64("ns"), "14:07:09"),
        (datetime.timedelta(seconds=1.5), pa.duration("ns"), 1.5),
        (Decimal(10**30 + 1), pa.decimal128(38, 0), 10**30 + 1),
        (Decimal("-0.50"), pa.decimal128(9, 2), -0.5),
        (2**64 - 1, pa.uint64(), 2**64 - 1),
        (float("nan"), pa.float32(), None),
        ([(1, 0.1)], pa.map_(pa.int8(), pa.float32()), {"1": 0.1}),
        ({"at": [when]}, pa.struct({"at": pa.list_(pa.timestamp("ns"))}), {"at": [local]}),
        ("mast", pa.dictionary(pa.int8(), pa.string()), "mast"),
    ]
    columns = {str(n): pa.array([value], kind) for n, (value, kind, _) in enumerate(values)}
    columns["uuids"] = pa.ListArray.from_arrays([0, 1], pa.array([name.bytes], pa.uuid()))
    columns["id"] = pa.array([Decimal(101)], pa.decimal128(38, 0))
    pq.write_table(pa.table({"vector": [[1.0, 2.0]], **columns}), path := tmp_path / "a.parquet")
    expected = {str(n): value for n, (_, _, value) in enumerate(values)}
    assert imported(path)["101"][1] == expected | {"uuids": [str(name)]}

    table = pa.table({"vector": [[1.0, 2.0]], "until": [datetime.datetime(9999, 12, 31)]})
    pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)
    assert imported(path)["0"][1] == {"until": "9999-12-31T00:00:00"}


def test_a_folder_of_parquet_parts(tmp_path: Path, vectors: Floats) -> None:
    rows = [{"kind": ["a/b", "é", None][n % 3], "year": 2000 + n % 2} for n in range(200)]
    frame = pd.DataFrame(rows).assign(id=range(200), vector=list(vectors))
    frame.to_parquet(folder := tmp_path / "parts", partition_cols=["kind", "year"])
    (folder / "_SUCCESS").touch()
    assert imported(folder) == labelled(vectors, range(200), rows)
    (folder / "stray.csv").write_text("1,2")
    with pytest.raises(ValueError, match=r"stray\.csv: it is not a Parquet file"):
        imported(folder)

    frame = frame.drop(columns="id").set_index(pd.RangeIndex(1, 201, name="id"))
    frame.to_parquet(folder := tmp_path / "lost", partition_cols=["year"])
    with pytest.raises(ValueError, match="index=True"):
        imported(folder)


def test_a_folder_gives_what_one_file_would(tmp_path: Path, vectors: Floats) -> None:
    times = pd.to_datetime(["2024-03-05 14:07:09", "2024-03-05 15:00:00.25"], format="ISO8601")
    columns = {
        "source": ["pump.pdf", "breaker.md"],
        "asset": ["12", "7"],
        "spaced": [" a ", ""],
        "until": np.array(["2025-01-01T01:00", "9999-12-31"], "datetime64[us]"),
        "note": [str(time) for time in times],
        "at": times,
        "local": times.tz_localize("Europe/Paris"),
    }
    frame = pd.DataFrame(columns).iloc[[0, 1] * 100].assign(id=range(200), vector=list(vectors))
    frame.to_parquet(whole := tmp_path / "whole.parquet", index=False)
    for name in columns:
        frame.to_parquet(folder := tmp_path / name, partition_cols=[name], index=False)
        (folder / "README.md").write_text("Notes")
        assert imported(folder) == imported(whole), name

    frame = frame.drop(columns="id").set_axis(pd.RangeIndex(1000, 1200))
    frame.to_parquet(folder := tmp_path / "lost", partition_cols=["source"])
    with pytest.raises(ValueError, match="index=True"):
        imported(folder)
    frame.assign(took=times[1] - times[0]).to_parquet(tmp_path / "took", partition_cols=["took"])
    with pytest.raises(ValueError, match="lose their unit"):
        imported(tmp_path / "took")


def test_float_ids_among_integers(tmp_path: Path) -> None:
    def ids_of(ids: str, *options: str) -> set[str]:
        frame = pd.DataFrame({"id": ids.split(), "vector": [[1] * 16] * len(ids.split())})
        frame.to_csv(path, index=False)
        return set(imported(path, *options))

    path = tmp_path / "ids.csv"
    with pytest.raises(ValueError, match=r"--float-ids text.*--float-ids whole"):
        ids_of("1.0 2.0 12")
    assert ids_of("1.0 2.0 12", "--float-ids=whole") == {"1", "2", "12"}
    assert ids_of("1.0 2.0 12", "--float-ids=text") == {"1.0", "2.0", "12"}
    assert ids_of("1.0 1.5 2") == {"1.0", "1.5", "2"}
    assert ids_of("1.0 1.5 a", "--float-ids=whole") == {"1", "1.5", "a"}
    with pytest.raises(ValueError, match="lost digits"):
        ids_of("1.0 9007199254740992.0", "--float-ids=whole")


def test_a_second_header_of_numbers_is_refused(tmp_path: Path, vectors: Floats) -> None:
    columns = pd.MultiIndex.from_arrays([[f"v{n}" for n in range(16)], range(16)])
    pd.DataFrame(vectors, columns=columns).to_csv(path := tmp_path / "two.csv", index=False)
    with pytest.raises(ValueError, match="second line numbers the columns"):
        imported(path)


def test_npz(tmp_path: Path, vectors: Floats) -> None:
    ids, depths = [f"é{n}" for n in range(200)], np.arange(-100, 100, dtype=">i2")
    expected = labelled(vectors, ids, [{"depth": int(depth)} for depth in depths])
    for save in (np.savez, np.savez_compressed):
        save(path := tmp_path / "a.npz", ids=ids, train=vectors, depth=depths)
        assert imported(path) == expected
    np.savez(path, train=vectors, test=vectors[:5])
    with pytest.raises(ValueError, match="--vector-field"):
        imported(path)
    assert imported(path, "--vector-field", "train", "--payload-fields") == numbered(vectors)
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr("archive/data.pkl", b"")
    with pytest.raises(ValueError, match="PyTorch"):
        imported(path)


def test_any_format_may_be_gzipped_under_any_name(tmp_path: Path, vectors: Floats) -> None:
    frame = pd.DataFrame({"vector": vectors.tolist()})
    np.save(tmp_path / "a.npy", vectors)
    frame.to_parquet(tmp_path / "a.parquet")
    frame.to_csv(tmp_path / "a.csv")
    (tmp_path / "a.json").write_text(json.dumps(frame.to_dict("records"), indent=1))
    for name in ("a.npy", "a.parquet", "a.csv", "a.json"):
        plain = (tmp_path / name).read_bytes()
        for suffix, content in ((".gz", plain), (".GZ", gzip.compress(plain))):
            (path := tmp_path / (name + suffix)).write_bytes(content)
            assert imported(path) == numbered(vectors), path
        assert imported(path.rename(tmp_path / name)) == numbered(vectors), name


def test_csv_of_any_layout(tmp_path: Path, vectors: Floats) -> None:
    path, vectors = tmp_path / "a.csv", (vectors * 64).round() / 64
    for delimiter in ",;\t ":
        np.savetxt(path, vectors, delimiter=delimiter)
        assert imported(path) == numbered(vectors), delimiter
    frames = [
        pd.DataFrame(vectors),
        pd.DataFrame(vectors).add_prefix("emb_").sort_index(axis=1),
        pd.DataFrame({"embedding": list(vectors)}),
    ]
    for frame in frames:
        for has_index in (False, True):
            frame.to_csv(path, index=has_index)
            assert imported(path) == numbered(vectors)


def test_a_csv_column_has_one_type(tmp_path: Path) -> None:
    rows = [
        {"asset": "123", "zip": "01234", "m": 1.5, "ok": True, "tags": ["a"], "note": 'a,"\nb'},
        {"asset": "123A", "zip": "12345", "m": None, "ok": False, "tags": [], "note": "NA"},
    ]
    frame = pd.DataFrame(rows).assign(id=[101.0, 102.0], vector=[[1, 0], [0, 1]])
    lists = ["--list-fields", "tags", "--float-ids", "whole"]
    for delimiter, encoding in ((",", "utf-8"), (";", "utf-8-sig"), ("\t", "utf-16")):
        frame.to_csv(path := tmp_path / "a.csv", sep=delimiter, encoding=encoding)
        assert imported(path, *lists) == labelled(np.eye(2, dtype="f4"), [101, 102], rows)
    assert imported(path, *lists, "--text-fields", "m,id")["101.0"][1]["m"] == "1.5"


def test_numbers_and_json_in_other_spellings(tmp_path: Path) -> None:
    def column(*cells: str, is_named: bool = False) -> list[Any]:
        frame = pd.DataFrame({"x": cells, "vector": "[1, 2]"})
        frame.to_csv(path := tmp_path / "a.csv", index=False)
        records = imported(path, *(["--list-fields", "x"] if is_named else []))
        return [payload["x"] for _, (_, payload) in sorted(records.items())]

    assert column(".25", "-.5", "+3.5", "3.", "+.5E+2", "+7") == [0.25, -0.5, 3.5, 3, 50, 7]
    assert column('{"a": NaN}', "[1, -Infinity]") == [{"a": None}, [1, None]]
    assert column("[1.5]", "[nan, None]", is_named=True) == [[1.5], [None, None]]
    printed = ["[1 2]", "[3]", "[ 1.  -2.5  inf]"]
    assert column(*printed) == printed
    assert column(*printed, is_named=True) == [[1, 2], [3], [1, -2.5, None]]
    assert column("[2024 05]", "[a b]") == ["[2024 05]", "[a b]"]
    assert column("+0.123456789", "-1") == [0.123456789, -1]
    phones = ["+49", "+44", "+1-684"], ["+4915112345678", "112"], ["+1.2125550100"]
    for codes in (*phones, ["+49", "+1"], ["01.5", "."], ["1.2.3", "-."]):
        assert column(*codes) == codes
    with pytest.raises(ValueError, match="mostly lists or objects"):
        column('["a"]', '["b"]', '["c", ')


def test_a_json_column_that_has_only_the_older_mark(tmp_path: Path) -> None:
    tags = pa.array(['["a"]', '{"b": NaN}'], pa.json_())
    table = pa.table({"tags": tags, "vector": [[1, 0], [0, 1]]})
    pq.write_table(table, path := tmp_path / "a.parquet", store_schema=False)
    # This takes the logical type out of the footer, as fastparquet writes it.
    start, end = path.read_bytes().split(b"\x25\x26\x4c\xcc\x00\x00")
    footer_bytes = int.from_bytes(end[-8:-4], "little") - 4
    path.write_bytes(start + b"\x25\x26" + end[:-8] + footer_bytes.to_bytes(4, "little") + b"PAR1")
    payloads = [{"tags": ["a"]}, {"tags": {"b": None}}]
    assert imported(path) == labelled(np.eye(2, dtype="f4"), [0, 1], payloads)


def test_durations_and_folders_as_fastparquet_saves_them(tmp_path: Path) -> None:
    def described(name: str, pandas_type: str, numpy_type: str) -> dict[str, str]:
        return {"field_name": name, "pandas_type": pandas_type, "numpy_type": numpy_type}

    frame = {
        "index_columns": [],
        "columns": [described("took", "timedelta64", "timedelta64[us]")],
        "partition_columns": [
            described("asset", "unicode", "object"),
            described("at", "datetime", "datetime64[us]"),
        ],
    }
    took = pa.array([25 * 3600 * 10**6]).cast(pa.time64("us"))
    table = pa.table({"took": took, "vector": [[1, 0]]}, metadata={"pandas": json.dumps(frame)})
    (part := tmp_path / "parts" / "asset=12" / "at=2024-01-01T10:00:00").mkdir(parents=True)
    pq.write_table(table, part / "part.0.parquet")
    payload = {"took": 25 * 3600, "asset": "12", "at": "2024-01-01T10:00:00"}
    assert imported(tmp_path / "parts") == labelled(np.eye(1, 2, dtype="f4"), [0], [payload])


def test_a_first_column_of_vectors_beside_lines_of_numbers(tmp_path: Path, vectors: Floats) -> None:
    whole, path = np.tile(np.round(vectors * 1000), 4), tmp_path / "a.csv"
    note = "Call\n030 1234 567\n030 1234 568\nThanks"
    # NumPy wraps each of its rows over several lines.
    for cells in (list(whole), whole.tolist()):
        pd.DataFrame({"embedding": cells, "note": note}).to_csv(path, index=False)
        assert imported(path) == labelled(whole, range(200), [{"note": note}] * 200)


def test_npz_embeddings_of_three_axes_lose_to_no_matrix(tmp_path: Path, vectors: Floats) -> None:
    for name, cause in [("embeddings", "shape"), ("token_emb", "--vector-field")]:
        np.savez(path := tmp_path / "a.npz", boxes=vectors[:, :4], **{name: vectors[:, None]})
        with pytest.raises(ValueError, match=cause):
            imported(path, "--payload-fields")
    np.savez(path, sentence_embedding=vectors, token_embeddings=vectors[:, None])
    assert imported(path, "--payload-fields") == numbered(vectors)


def test_a_row_of_blank_cells_shifts_no_ids(tmp_path: Path, vectors: Floats) -> None:
    path, gapped = tmp_path / "a.csv", vectors[:4].copy()
    for row, header, delimiter in [
        (1, True, ","),
        (0, True, "\t"),
        (0, False, ";"),
        (2, False, " "),
    ]:
        gapped[:], gapped[row] = vectors[:4], np.nan
        pd.DataFrame(gapped).to_csv(path, index=False, header=header, sep=delimiter)
        with pytest.raises(ValueError, match=f"line {row + 1 + header}: the vector is missing"):
            imported(path)
    path.write_text('embedding\n"[1, 0]"\n""\n"[0, 1]"\n')
    with pytest.raises(ValueError, match="line 3: the vector is missing"):
        imported(path)

    # A spreadsheet's empty rows do no harm at the ends, or between rows that have ids.
    for text in (",\nv0,v1\n1,0\n\n \n0,1\n,\n,\n", "id,v0,v1\n0,1,0\n,,\n1,0,1\n"):
        path.write_text(text)
        assert imported(path) == numbered(np.eye(2))


def test_an_embedding_that_numpy_shortened_is_a_rival_of_numbered_columns(tmp_path: Path) -> None:
    rows = np.random.default_rng(0).normal(size=(2, 1536))
    for shorten in (str, lambda row: np.array2string(row, separator=", "), lambda r: str(r[None])):
        frame = pd.DataFrame({"ada": map(shorten, rows), "umap_1": [1, 0], "umap_2": [0, 1]})
        frame.to_csv(path := tmp_path / "a.csv", index=False)
        with pytest.raises(ValueError, match='the lists in the column "ada"'):
            imported(path)
    wrapped = pd.DataFrame({"values": [[1, 0]] * 2, "text_emb": map(str, rows * 1e-5)})
    wrapped.to_csv(path, index=False)
    with pytest.raises(ValueError, match='"text_emb" has more than'):
        imported(path)
    frame.assign(ada=["[see above...]", "[1, 2, ..., 10]"]).to_csv(path, index=False)
    assert len(imported(path, "--text-fields", "ada")) == 2


def test_ids_as_people_save_them(tmp_path: Path, vectors: Floats) -> None:
    np.save(path := tmp_path / "a.npy", vectors[:2])
    numbers, names = ["101", "102"], ["pole-1", "pole-2"]
    files = {
        "1.010000000000000000e+02\n1.020000000000000000e+02\n": numbers,
        "1.0\n1.1\n": ["1.0", "1.1"],
        "007\n1e5\n": ["007", "1e5"],
        '"a,b"\n"c,d"\n': ["a,b", "c,d"],
        "a,b\nc\n": ["a,b", "c"],
    }
    beside = tmp_path / "ids.txt"
    for text, ids in files.items():
        beside.write_text(text)
        with pytest.raises(ValueError, match="--no-ids-heading"):
            imported(path, "--ids", str(beside))
        expected = labelled(vectors[:2], ids)
        assert imported(path, "--ids", str(beside), "--no-ids-heading") == expected, text
        beside.write_text(f"ID\n{text}")
        assert imported(path, "--ids", str(beside)) == expected, text
    for text in ("kind;id\na;pole-1\nb;pole-2\n", ",id\n0,pole-1\n1,pole-2\n"):
        beside.write_text(text)
        assert imported(path, "--ids", str(beside)) == labelled(vectors[:2], names), text
        with pytest.raises(ValueError, match="is a heading"):
            imported(path, "--ids", str(beside), "--no-ids-heading")
    refused = {
        "a,b\nc,d\n": "2 columns",
        "0,pole-1\n1,pole-2\n": "2 columns",
        ",0\n0,pole-1\n1,pole-2\n": "2 columns",
        "id\n1.2e+17\n1.3e+17\n": "lost digits",
        "id\n101.0\n102.0\n": "--float-ids",
    }
    for text, cause in refused.items():
        beside.write_text(text)
        with pytest.raises(ValueError, match=cause):
            imported(path, "--ids", str(beside))
    whole = imported(path, "--ids", str(beside), "--float-ids=whole")
    assert whole == labelled(vectors[:2], numbers)
    for array, ids in ((np.array([101.0, 102.0]), numbers), (np.array(names, ">U9"), names)):
        np.save(beside := tmp_path / "ids.npy", array)
        assert imported(path, "--ids", str(beside)) == labelled(vectors[:2], ids)


def test_json_as_python_and_mongodb_write_it(tmp_path: Path) -> None:
    rows = [
        {"_id": {"$oid": "65e7"}, "vector": [1, 0], "depth": [float("nan"), -np.inf], "n": "NaN"},
        {"_id": 7.0, "vector": [0, 1], "payload": '{"kind": "mast"}'},
    ]
    (path := tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    payloads = [{"depth": [None, None], "n": "NaN"}, {"kind": "mast"}]
    assert imported(path) == labelled(np.eye(2, dtype="f4"), ["65e7", 7], payloads)


def test_a_header_may_start_with_the_mark_of_a_comment(tmp_path: Path, vectors: Floats) -> None:
    path, names = tmp_path / "a.csv", ",".join(f"v{n}" for n in range(16))
    table = np.column_stack([np.arange(101, 301), vectors])
    for mark in ("# ", "#"):
        np.savetxt(path, vectors, delimiter=",", header=names, comments=mark)
        assert imported(path) == numbered(vectors)
        np.savetxt(path, table, delimiter=",", header=f"id,{names}", comments=mark)
        assert imported(path) == labelled(vectors, range(101, 301))
    np.savetxt(path, table, delimiter=",", header=f"# of poles,{names}", comments="")
    assert imported(path)["0"][1] == {"# of poles": 101}
    for header in (f"; {names}", names.replace("v0", "V0"), names.replace("v15", "v_15")):
        np.savetxt(path, vectors, delimiter=",", header=header, comments="")
        with pytest.raises(ValueError, match="part of the vector"):
            imported(path)


@pytest.mark.parametrize("form", ["parquet", "csv"])
def test_numbered_columns_beside_lists_need_a_choice(
    tmp_path: Path, vectors: Floats, form: str
) -> None:
    path = tmp_path / f"a.{form}"
    volts = {"v1": 230.0, "v2": 231.0, "v3": 229.0}
    texts = list(map(str, vectors.tolist()))
    for lists in (vectors.tolist(), texts, [text.strip("[]") for text in texts]):
        getattr(pd.DataFrame({**volts, "clip": lists}), f"to_{form}")(path)
        for options in ((), ("--payload-fields",)):
            with pytest.raises(ValueError, match=r'"clip".*--vector-field'):
                imported(path, *options)
        assert imported(path, "--vector-field", "clip") == labelled(
            vectors, range(200), [volts] * 200
        )
    frame = pd.DataFrame(vectors.astype("f8")).add_prefix("x").assign(members=[[1, 2, 3, 4]] * 200)
    getattr(frame, f"to_{form}")(path)
    assert imported(path) == labelled(vectors, range(200), [{"members": [1, 2, 3, 4]}] * 200)
    for rival in [[1, 2]] if form == "csv" else [[1, 2], b"packed", {"values": [1.0]}]:
        getattr(frame.assign(text_emb=[rival] * 200), f"to_{form}")(path)
        with pytest.raises(ValueError, match=r'"text_emb".*--vector-field'):
            imported(path)


def test_quotes_are_read_as_written_or_refused(tmp_path: Path) -> None:
    path = tmp_path / "a.csv"
    refused = {
        'v0\tv1\tnote\n1\t2\t"as built\n3\t4\tok\n5\t6\tpipe 12"\n': "line 2.*one row or several",
        'note,v0,v1\r\n"as built,1,2\r\npipe 12",3,4\r\n': "line 2.*one row or several",
        'v0\tv1\tnote\n1\t2\tok\n3\t4\t"live" wire\n': "line 3.*after its closing quote",
        'v0,v1,note\n1,2,"a \\"live\\" wire"\n': "line 2.*Spark",
        'v0, v1, id\n1, 2, "p1"\n': "line 2.*space before a quote",
    }
    for text, cause in refused.items():
        path.write_bytes(text.encode())
        with pytest.raises(ValueError, match=cause):
            imported(path)
    notes = {'pipe 12"': 'pipe 12"', '"a ""b""\nc" ': 'a "b"\nc', '"C:\\"': "C:\\"}
    for cell, note in notes.items():
        path.write_text(f"v0\tv1\tnote\n1\t2\t{cell}")
        assert imported(path)["0"][1] == {"note": note}
    path.write_text('a,vector,b\n"x, y","[1.\n 2.]","x, y"\n')
    assert imported(path)["0"][1] == {"a": "x, y", "b": "x, y"}


def test_tables_that_could_be_read_two_ways_are_refused(tmp_path: Path, vectors: Floats) -> None:
    matrix = pd.DataFrame(vectors)
    frame, path = matrix.add_prefix("v"), tmp_path / "a.csv"
    lines = frame.assign(note="x").to_csv(index=False).splitlines()
    lines[3], lines[6] = lines[3].replace("x", '"big'), lines[6].replace("x", 'crack, 5"')
    volts = {"p1": 230.0, "p2": 231.0}
    lists = pd.DataFrame({"values": [[230.0, 231.0]] * 200, "text_embedding": vectors.tolist()})
    texts = {
        "line 4.*one row or several": "\n".join(lines),
        "line 202.*repeats the header": matrix.to_csv(index=False) * 2,
        "numbers the columns": matrix.to_csv(index=False, header=list(map(str, range(1, 17)))),
        "last column looks like ids": matrix.assign(id=range(200)).to_csv(
            index=False, header=False
        ),
        '"e" part of the vector': matrix.add_prefix("e.").rename(columns={"e.0": "e"}).to_csv(),
        r'"p1".*"e\[1\]"': matrix.add_prefix("e[").add_suffix("]").assign(**volts).to_csv(),
        '"text_embedding" has more': lists.to_csv(),
        "row 200.*the mean": pd.concat([frame, frame.agg(["mean", "std"])]).to_csv(),
        "last row.*a mean": pd.concat([frame, frame.mean().to_frame("Mittelwert").T]).to_csv(),
        "first row.*a mean": pd.concat([frame.agg(["mean"]), frame]).to_csv(),
    }
    for cause, text in texts.items():
        path.write_text(text)
        with pytest.raises(ValueError, match=cause):
            imported(path)
    pd.DataFrame(vectors[[0] * 9]).add_prefix("v").assign(grade="average").to_csv(path)
    assert len(imported(path)) == 9
    for mark in ("% ", "## ", "//"):
        header, rows = ",".join(["id", *frame]), np.c_[100:300, vectors]
        np.savetxt(path, rows, delimiter=",", header=header, comments=mark)
        assert imported(path) == labelled(vectors, range(100, 300), [None] * 200)


def test_ids_that_a_float_may_have_rounded_are_refused(tmp_path: Path, vectors: Floats) -> None:
    vectors = vectors[:2, :2]
    np.save(matrix := tmp_path / "a.npy", vectors)
    for kind, limit in (("f4", 2**24), ("f2", 2**11)):
        for ids in ([1, limit - 1], [1, limit + 1]):
            frame = pd.DataFrame({"id": np.array(ids, kind), "vector": list(vectors)})
            frame.to_parquet(parquet := tmp_path / "a.parquet")
            np.savez(npz := tmp_path / "a.npz", ids=frame["id"], vector=vectors)
            np.save(beside := tmp_path / "ids.npy", frame["id"])
            for path, *options in ((parquet,), (npz,), (matrix, "--ids", str(beside))):
                if ids[1] < limit:
                    assert imported(path, *options) == labelled(vectors, ids)
                    continue
                with pytest.raises(ValueError, match=r"row 1.*lost digits"):
                    imported(path, *options)
    for cell, cause in {"1e+05": "lost digits", "1,2E+11": "lost digits", "NA": "missing"}.items():
        (path := tmp_path / "a.csv").write_text(f"id;v0;v1\n99999;1;2\n{cell};3;4\n")
        with pytest.raises(ValueError, match=f"line 3.*{cause}"):
            imported(path)
        assert cell in imported(path, "--text-fields", "id")


def test_padded_labels_and_missing_values_keep_their_meaning(tmp_path: Path) -> None:
    frame = pd.DataFrame({"vector": [[1, 0], [0, 1]], "depth": np.nan, "fault": "none"})
    payloads, vectors = [{"depth": None, "fault": "none"}] * 2, np.eye(2, dtype="f4")
    for missing, labels in (("NA", ["000", "001"]), ("NULL", ["00.0", "01.0"])):
        frame.set_axis(labels).to_csv(path := tmp_path / "a.csv", na_rep=missing)
        assert imported(path) == labelled(vectors, labels, payloads)


@pytest.mark.parametrize("form", ["parquet", "csv"])
def test_a_row_of_totals_is_refused(tmp_path: Path, vectors: Floats, form: str) -> None:
    def saved(*parts: pd.DataFrame) -> Path:
        getattr(pd.concat(parts), f"to_{form}")(path := tmp_path / f"a.{form}", index=False)
        return path

    def row(values: Any, label: str) -> pd.DataFrame:
        return values.to_frame().T.assign(id=label)

    table = pd.DataFrame(vectors.astype("f8")).add_prefix("v")
    rows, sums = table.assign(id=list(map(str, range(200)))), table.sum()
    tables = [
        (rows, row(sums.round(2), "Total")),
        (rows, row(sums * 2, "TOTAL")),
        (rows, row(sums, "Gesamt")),
        (rows, row(table.mean(), "Average")),
        (row(sums, "Total"), rows),
        (rows[:50], row(table[:50].sum(), "Subtotal"), rows[50:]),
        (table.assign(kind="mast"), sums.to_frame().T.round(1).assign(kind="Total")),
    ]
    for parts in tables:
        with pytest.raises(ValueError, match=r"total.*remove it"):
            imported(saved(*parts))
    assert "total" in imported(saved(rows[:50], row(table.iloc[7], "total"), rows[50:]))
    units = pd.DataFrame(np.vstack([np.eye(16), np.ones(16)])).add_prefix("v")
    assert len(imported(saved(units))) == 17


def test_a_columns_timestamps_sort_as_text(tmp_path: Path) -> None:
    midnight, folder = datetime.datetime(2024, 3, 5), tmp_path / "parts"
    folder.mkdir()
    for number, microseconds in enumerate([0, 500_000, 500_001]):
        time = midnight.replace(microsecond=microseconds)
        columns = {"time": [time], "visits": [[{"at": time}]], "day": [midnight]}
        pq.write_table(pa.table({"vector": [[1.0, 2.0]], **columns}), folder / f"{number}.parquet")
    times = [f"2024-03-05T00:00:00.{decimals}" for decimals in ("000000", "500000", "500001")]
    assert [payload for _, (_, payload) in sorted(imported(folder).items())] == [
        {"time": time, "visits": [{"at": time}], "day": "2024-03-05T00:00:00"} for time in times
    ]


def test_payloads_that_are_text_may_be_kept_so(tmp_path: Path) -> None:
    payloads = ['{"kind": "photo"}', "{'kind': 'photo'}"]
    rows = [{"vector": [1, 0], "payload": payload} for payload in payloads]
    (path := tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    with pytest.raises(
        ValueError, match=r"(?s)row 0's.*as an object.*row 1.*--text-fields payload"
    ):
        imported(path)
    kept = imported(path, "--text-fields", "payload")
    assert [kept[row][1] for row in "01"] == payloads


def test_parts_shrink_to_fit_a_proxy(tmp_path: Path) -> None:
    node, limit = os.environ["CELLSYNC_URL"].removeprefix("http://"), 1 << 20

    class Proxy(http.server.BaseHTTPRequestHandler):
        def relay(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if len(body) > limit:
                return self.send_error(413)
            upstream = http.client.HTTPConnection(node)
            upstream.request(self.command, self.path, body, dict(self.headers))
            reply = upstream.getresponse()
            self.send_response(reply.status)
            self.end_headers()
            self.wfile.write(reply.read())
            return upstream.close()

        do_GET = do_POST = relay

    array = np.random.default_rng(3).standard_normal((1500, 384), np.float32)
    np.save(path := tmp_path / "a.npy", array)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        url = f"http://127.0.0.1:{proxy.server_port}"
        try:
            assert imported(path, "--url", url) == numbered(array)
            limit = 1000
            with pytest.raises(ValueError, match="proxy"):
                imported(path, "--url", url)
        finally:
            proxy.shutdown()
